#!/usr/bin/env bash
# Compares this build with another on one machine, each with a cluster of its own, under this
# build's load generator. They warm up one at a time, and then take turns at each step of STEPS,
# during a rollout. A step is RATE:SECONDS, or RATE:SECONDS:BUILD to run only "old" or "new".
# Prints one line a run. The cluster that is not measured stays up, without load.
#
# Usage: benchmarks/compare-builds.sh OTHER/bin/schemalog [OPTION OF 'cluster up']...
set -euo pipefail

warm_up_steps=${WARM_UP_STEPS:-3000:10 15000:50}
steps=${STEPS:-10000:60 20000:60 40000:60}
round_count=${ROUNDS:-3}
cluster_options=("${@:2}")
declare -A builds=([old]=$1 [new]=$(dirname "$0")/../bin/schemalog)
declare -A base_ports=([old]=10000 [new]=11000)
work=$(mktemp -d)

# Runs a command of build $1 on its cluster.
run_command() { "${builds[$1]}" "${@:2}" --cluster "$work/$1"; }

stop_clusters() {
  wait
  for name in old new; do run_command "$name" cluster down >&2 & done
  wait
  rm -rf "$work"
}
trap stop_clusters EXIT

start_cluster() {
  run_command "$1" cluster up --shards "${SHARDS:-64}" --routers "${ROUTERS:-10}" \
    --base-port "${base_ports[$1]}" "${cluster_options[@]}"
  run_command "$1" bench prepare --tables "${TABLES:-5000}" --rows "${ROWS:-100000}"
}

# Measures build $1 at rate $2 for $3 seconds, during its next rollout.
measure_rate() {
  local name=$1 rate=$2 seconds=$3 start=$((EPOCHSECONDS + 4)) warm_up_seconds=$((3 + $3 / 8))
  local schedule=(--start-at "$start" --warm-up "${warm_up_seconds}s" --duration "${seconds}s")
  local rollout_index=$((rollout_counts[$name]++))
  rm -f "$work/$name"-*.json
  "${builds[new]}" bench run --cluster "$work/$name" "${schedule[@]}" --rate "$rate" --no-audit \
    --threads $(((rate + 9999) / 10000)) --output "$work/$name-run.json" &
  run_command "$name" bench consume "${schedule[@]}" --consumers "${CONSUMERS:-60}" \
    --output "$work/$name-consume.json" &
  run_command "$name" bench monitor "${schedule[@]}" --output "$work/$name-monitor.json" &
  "${builds[new]}" bench statements "${phases[rollout_index % 2]}" \
    --round $((rollout_index / 2 + 1)) >"$work/$name.sql"
  while ((EPOCHSECONDS < start + warm_up_seconds - 1)); do sleep 0.1; done
  run_command "$name" rollout start --file "$work/$name.sql" --duration "$((seconds - 2))s" \
    --allow-breaking --wait
  wait
}

print_result() {
  "${builds[new]}" bench report "$work/$1"-*.json >"$work/report" || echo "bench report failed:"
  cat "$work/report" >&2
  awk -F '  +' -v name="$1" '
    { count[$1] = $2; percentiles[$1] = $3 "/" $4 "/" $5; p99[$1] = $4 }
    /^servers?: final PSS/ { server_megabytes = $3 }
    /^stream lag/ && !lag { lag = $4 }
    /^client errors/ { errors = errors " [" substr($1, 16, 24) " x" $2 "]" }
    END {
      printf "%s %d %s %s %s %.2f %.2f %d %d %d %d%s\n", name, count["requests per second"],
        percentiles["reads"], percentiles["writes"], p99["generator send delay"],
        count["servers: busy millicores"] / 1000, count["routers: busy millicores"] / 1000,
        server_megabytes, lag, count["failed requests"], count["violations"], errors
    }' "$work/report"
}

# Runs step $2 on build $1, unless the step names the other build.
run_step() {
  local rate seconds only_name
  IFS=: read -r rate seconds only_name <<<"$2"
  [[ ${only_name:-$1} == "$1" ]] || return 0
  measure_rate "$1" "$rate" "$seconds" >&2
  print_result "$1"
}

for name in old new; do start_cluster "$name" >&2 & done
wait
echo "build rate reads(p50/p99/p99.9) writes generator-p99 server-cores router-cores" \
  "process-MB lag-p99 failed wrong"
phases=(expand contract)
declare -A rollout_counts=([old]=0 [new]=0)
for name in old new; do
  for step in $warm_up_steps; do run_step "$name" "$step"; done
done
for ((round = 1; round <= round_count; round++)); do
  echo "round $round at $SECONDS s"
  for step in $steps; do
    for name in old new; do run_step "$name" "$step"; done
  done
done
