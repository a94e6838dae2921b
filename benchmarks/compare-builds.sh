#!/usr/bin/env bash
# Compares this build with another on one machine, each with a cluster of its own, under this
# build's load generator. After a warm-up they take turns at each rate of RATES, during a rollout.
# Prints one line a run.
#
# Usage: benchmarks/compare-builds.sh OTHER/bin/schemalog
set -euo pipefail

rates=${RATES:-10000 20000 40000}
round_count=${ROUNDS:-3}
seconds=${SECONDS_PER_RUN:-60}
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
    --base-port "${base_ports[$1]}"
  run_command "$1" bench prepare
}

# Measures build $1 at rate $2 after $3 seconds of warm-up, during the rollout of phase $4, if any.
measure_rate() {
  local name=$1 rate=$2 warm_up_seconds=$3 phase=${4:-} start=$((EPOCHSECONDS + 8))
  local schedule=(--start-at "$start" --warm-up "${warm_up_seconds}s" --duration "${seconds}s")
  rm -f "$work/$name"-*.json
  "${builds[new]}" bench run --cluster "$work/$name" "${schedule[@]}" --rate "$rate" --no-audit \
    --threads $(((rate + 9999) / 10000)) --output "$work/$name-run.json" &
  run_command "$name" bench consume "${schedule[@]}" --consumers "${CONSUMERS:-60}" \
    --output "$work/$name-consume.json" &
  run_command "$name" bench monitor "${schedule[@]}" --output "$work/$name-monitor.json" &
  if [[ -n $phase ]]; then
    "${builds[new]}" bench statements "$phase" --round $((run_count / 2 + 1)) >"$work/$name.sql"
    while ((EPOCHSECONDS < start + warm_up_seconds - 1)); do sleep 0.1; done
    run_command "$name" rollout start --file "$work/$name.sql" --duration "$((seconds - 2))s" \
      --allow-breaking --wait
  fi
  wait
}

print_result() {
  "${builds[new]}" bench report "$work/$1"-*.json | awk -F '  +' -v name="$1" '
    { count[$1] = $2; percentiles[$1] = $3 "/" $4 "/" $5; p99[$1] = $4 }
    END {
      printf "%s %d %s %s %s %.2f %.2f %d %d\n", name, count["requests per second"], percentiles["reads"],
        percentiles["writes"], p99["generator send delay"], count["servers: busy millicores"] / 1000,
        count["routers: busy millicores"] / 1000, count["failed requests"], count["violations"]
    }'
}

for name in old new; do start_cluster "$name" >&2 & done
wait
echo "build rate reads(p50/p99/p99.9) writes generator-p99 server-cores router-cores failed wrong"
for name in old new; do measure_rate "$name" "${rates%% *}" "${WARM_UP_SECONDS:-60}" >&2; done
phases=(expand contract)
run_count=0
for ((round = 1; round <= round_count; round++)); do
  for rate in $rates; do
    for name in old new; do
      measure_rate "$name" "$rate" 3 "${phases[run_count % 2]}" >&2
      print_result "$name"
    done
    run_count=$((run_count + 1))
  done
done
