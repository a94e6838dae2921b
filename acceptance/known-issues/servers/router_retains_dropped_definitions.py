#!/usr/bin/env python3
"""Definitions of dropped tables exhaust a router's heap, although one table exists at a time.

usage: router_retains_dropped_definitions.py SCHEMALOG_PATH BASE_PORT [--control]
ObjectStore.sweep keeps up to SPARE_DEFINITION_COUNT (4,096) unused definitions, whatever their size. router_heap is 128MB.
--control: every table has the same definition.
"""
from table_cycle import cycle_tables
from temporary_cluster import run_script


def check_router(cluster, is_control):
    cluster.start_cluster(settings=["router_heap=128MB", "log_retention=2s"])
    return cycle_tables(cluster, 700, reuses_definition=is_control)


run_script(check_router)
