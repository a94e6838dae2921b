#!/usr/bin/env bash
# Pauses the primary of one shard after another under load, for 3 s each, and prints the latencies and
# the number of elections that no pause caused.
#
#   benchmarks/silent-primary.sh [SHARDS [RATE [PAUSES [cluster up options...]]]]
set -euo pipefail

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
shards=${1:-4} rate=${2:-4000} pauses=${3:-8}
cluster=$(mktemp -d)/cluster
paused=
trap '[[ -z $paused ]] || kill -CONT "$paused"; "$schemalog" cluster down --cluster "$cluster" >/dev/null
  rm -rf "$(dirname "$cluster")"' EXIT

query_status() { "$schemalog" status --json --cluster "$cluster" | jq "$1"; }
sum_terms() {
  query_status '[.servers[] | select(.role == "primary") | .applied_position | split(":")[1] | tonumber] | add'
}

"$schemalog" cluster up --cluster "$cluster" --shards "$shards" "${@:4}" >/dev/null
"$schemalog" bench prepare --cluster "$cluster" --tables 200 --rows 20000 >/dev/null
terms=$(sum_terms)
"$schemalog" bench run --cluster "$cluster" --rate "$rate" --connections 2048 --warm-up 20s \
  --duration "$((6 * pauses + 5))s" &
sleep 25
for ((pause = 0; pause < pauses; pause++)); do
  sleep 2.5 &
  paused=$(query_status ".servers[] | select(.shard == $((pause % shards)) and .role == \"primary\") | .pid")
  wait $!
  kill -STOP "$paused"
  sleep 3
  kill -CONT "$paused"
  sleep 0.5
done
paused=
wait
echo "other elections: $(($(sum_terms) - terms - pauses))"
