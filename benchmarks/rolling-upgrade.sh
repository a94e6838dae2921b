#!/usr/bin/env bash
# Upgrades a cluster from an earlier release to this checkout, one node at a time, while that
# release's fault harness runs load, rollouts and stream readers and checks their history.
# Usage: rolling-upgrade.sh OLD_SCHEMALOG [options of 'cluster up']
# NODES sets the order; by default, servers precede routers.
set -euo pipefail

old=$1
shift
new=$(cd "$(dirname "$0")/.." && pwd)/bin/schemalog
directory=$(mktemp -d)
cluster=(--cluster "$directory/cluster")
trap '"$new" cluster down "${cluster[@]}"' EXIT

"$old" cluster up "${cluster[@]}" --shards 2 --routers 2 "$@"
"$old" bench faults "${cluster[@]}" --duration 2m &
harness_pid=$!
sleep 20
for node in ${NODES:-$(echo shard{0,1}-{a,b,c} router{0,1})}; do
  read -r node_pid _ <"$directory/cluster/run/$node.pid" || true
  kill "$node_pid"
  tail --pid "$node_pid" -f /dev/null
  "$new" cluster start "$node" "${cluster[@]}"
  sleep 8
done
wait "$harness_pid"

"$new" cluster down "${cluster[@]}"
trap - EXIT
rm -r "$directory"
