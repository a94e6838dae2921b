#!/usr/bin/env bash
# One machine's part in a measured run of a running, prepared cluster of any size: open-loop load,
# stream consumers and a rollout. Start it on every machine with the same variables, and merge the
# result files with 'bench report' and 'time_shares.py report'.
# docs/benchmarking.md has the variables of each scenario.
#
# Usage: benchmarks/machine-load.sh START_EPOCH_SECONDS OUTPUT_DIRECTORY [ROUTER_INDEX]
# A machine without a router passes no index, and only measures its nodes.
set -euo pipefail

start=$1
output_directory=$2
router_index=${3:-}
router_count=${ROUTERS:-40}
consumer_count=${CONSUMERS:-60}
warm_up_seconds=${WARM_UP_SECONDS:-60}
seconds=${SECONDS_PER_RUN:-1200}
lagging_shard_count=${LAGGING_SHARDS:-0}
read -ra run_options <<<"--rate ${RATE:-300000} ${RUN_OPTIONS:-}"

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
generator=${GENERATOR:-$schemalog}
cluster=(--cluster "${CLUSTER:-.schemalog}")
schedule=("${cluster[@]}" --start-at "$start" --warm-up "${warm_up_seconds}s" --duration "${seconds}s")
machine_role=servers
[[ -z $router_index ]] || machine_role=router
pids=()

# Runs 'bench $2' of build $1 in the background, with the remaining arguments.
start_measurement() {
  local name=$output_directory/$2-$HOSTNAME
  "$1" bench "$2" "${schedule[@]}" "${@:3}" --output "$name.json" >"$name.txt" 2>&1 &
  pids+=($!)
}

# Rolls out the arguments of 'bench statements' in CHANGE over the measured time.
run_rollout() {
  local change
  read -ra change <<<"$CHANGE"
  "$schemalog" bench statements "${change[@]}" >"$output_directory/change.sql"
  while ((EPOCHSECONDS < start + warm_up_seconds - 1)); do sleep 0.1; done
  "$schemalog" rollout start "${cluster[@]}" --file "$output_directory/change.sql" \
    --duration "$((seconds - 2))s" --allow-breaking --wait >"$output_directory/rollout.txt" 2>&1
}

# Sets the apply delay of the first LAGGING_SHARDS shards' servers to $1. A primary ignores its own.
set_replica_delay() {
  for ((shard = 0; shard < lagging_shard_count; shard++)); do printf '%s\n' "shard$shard"-{a,b,c}; done |
    xargs -r -P 4 -I NODE "$schemalog" replica delay "${cluster[@]}" NODE "$1" >>"$output_directory/delays.txt"
}

mkdir -p "$output_directory"
start_measurement "$schemalog" monitor
"$(dirname "$0")/time_shares.py" sample $((start + warm_up_seconds)) "$seconds" \
  "$machine_role" "$output_directory/$HOSTNAME.shares" &
pids+=($!)
if [[ -n $router_index ]]; then
  start_measurement "$generator" run --generator "$router_index/$router_count" \
    --routers "router$router_index" "${run_options[@]}"
  local_consumer_count=$(((consumer_count + router_count - 1 - router_index) / router_count))
  if ((local_consumer_count > 0)); then
    start_measurement "$schemalog" consume --consumers "$local_consumer_count"
  fi
  if ((router_index == 0)); then
    trap 'set_replica_delay 0s' EXIT
    set_replica_delay "${REPLICA_DELAY:-90s}"
  fi
  if ((router_index == 0)) && [[ -n ${CHANGE:-} ]]; then
    run_rollout &
    pids+=($!)
  fi
fi
status=0
for pid in "${pids[@]}"; do wait "$pid" || status=1; done
exit $status
