#!/usr/bin/env python3
"""The manual's table gives admin.secret "streams", but `stream` fails on a machine that has only that secret.

Service.STREAM accepts the admin credential; ChangeStreamReader.open always uses the stream credential.
--control: the machine has stream.secret instead.
"""
import shutil

from cluster_support import run_scenario


def check_behaviour(scenario):
    cluster = scenario.create_cluster()
    machine = scenario.open_directory("operator")
    (machine.path / "secrets").mkdir(parents=True)
    for name in ("cluster.yaml", "secrets/stream.secret" if scenario.is_control else "secrets/admin.secret"):
        shutil.copy(cluster.path / name, machine.path / name)
    status, _, error = machine.read_stream()
    print(f"expected: `stream --until now` exits with 0\nactual:   exit status {status}; {error}")
    return status == 0


run_scenario(check_behaviour)
