#!/usr/bin/env bash
# Upgrades a temporary cluster from an earlier release to this build, node by node, under that
# release's load generator and consumers, and during its rollout. Exits with 1 on a failed request,
# a wrong answer, a lost write or a lost event.
#
# Usage: benchmarks/upgrade.sh OLD/bin/schemalog [OPTION OF 'cluster up']...
set -euo pipefail

old=$1
new=$(dirname "$0")/../bin/schemalog
seconds=${SECONDS_PER_RUN:-120}
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap 'wait; "$new" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

"$old" cluster up "${cluster[@]}" --shards "${SHARDS:-4}" "${@:2}"
"$old" bench prepare "${cluster[@]}" --tables "${TABLES:-5000}"
schedule=("${cluster[@]}" --start-at $((EPOCHSECONDS + 15)) --warm-up 20s --duration "${seconds}s")
"$old" bench run "${schedule[@]}" --rate "${RATE:-4000}" --output "$work/run.json" >"$work/run.txt" &
"$old" bench consume "${schedule[@]}" --consumers 4 --output "$work/consume.json" >"$work/consume.txt" &
sleep 35
"$old" bench statements expand >"$work/expand.sql"
"$old" rollout start "${cluster[@]}" --file "$work/expand.sql" --duration "$((seconds * 2 / 3))s"
"$new" backup "${cluster[@]}" "$work/before-upgrade"
start=$SECONDS
"$new" cluster restart "${cluster[@]}"
echo "The upgrade took $((SECONDS - start)) s of the $seconds s of load."
((SECONDS - start < seconds))
wait
"$old" rollout list "${cluster[@]}"
"$new" bench report "$work"/{run,consume}.json | tee "$work/report"
! grep -E '^failed requests +[1-9]' "$work/report"
