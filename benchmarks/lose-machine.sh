#!/usr/bin/env bash
# Loses a third of six shards' servers under load, as with one machine: two primaries, the two replicas
# that routers prefer and two stream replicas. The others share CORES. SIGNAL is KILL, or STOP for silence.
#
#   benchmarks/lose-machine.sh SIGNAL CORES [WARM_UP_SECONDS [cluster init options...]]
set -euo pipefail

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
signal=$1 cores=$2 warm_up=${3:-60}
directory=$(mktemp -d)
cluster=(--cluster "$directory/cluster")
lost=()
trap 'kill -CONT "${lost[@]}" 2>/dev/null || true; "$schemalog" cluster down "${cluster[@]}" >/dev/null
  rm -rf "$directory"' EXIT

{
  "$schemalog" cluster init "${cluster[@]}" --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --shards 6 --routers 1 \
    --set tls=always --set aot_cache=always "${@:4}"
  "$schemalog" cluster up "${cluster[@]}"
  "$schemalog" bench prepare "${cluster[@]}" --tables 300 --rows 30000
} >/dev/null 2>&1
start=$((EPOCHSECONDS + 4))
timing=(--start-at "$start" --warm-up "$((warm_up - 2))s" --duration 8s)
"$schemalog" bench run "${cluster[@]}" "${timing[@]}" --rate 2100 --pool-size 128 \
  --output "$directory/run.json" >/dev/null 2>&1 &
"$schemalog" bench consume "${cluster[@]}" "${timing[@]}" --consumers 5 >/dev/null 2>&1 &

sleep "$((start + warm_up - 6 - EPOCHSECONDS))"
status=$("$schemalog" status --json "${cluster[@]}")
mapfile -t lost < <(jq '.servers | group_by(.shard)[]
  | .[((map(.role) | index("primary")) + (.[0].shard / 2 | floor)) % 3].pid' <<<"$status")
jq '.servers[].pid' <<<"$status" | xargs -n1 taskset -apc "$cores" >/dev/null
while ((EPOCHSECONDS < start + warm_up)); do sleep 0.01; done
kill "-$signal" "${lost[@]}"
wait
"$schemalog" bench report "$directory/run.json" --series "$directory/series.csv" |
  grep -E '^(reads, shard in failover|failed requests|violations)' | tr -s ' '
awk -F, '$1 == "reads" { p99 = p99 " " int($5) } $1 == "writes" && $7 > slowest { slowest = $7 }
  END { print "read p99 by second:" p99 "; slowest write: " slowest }' "$directory/series.csv"
