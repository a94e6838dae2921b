#!/usr/bin/env bash
# Starts a temporary cluster on this machine and, at each rate of RATES in turn, measures latency,
# stream lag, CPU and PSS while a rollout changes the busiest tables. Prints one report a rate,
# then a summary with one line a rate. SCHEMALOG selects another build to compare with.
# CLUSTER names a cluster directory to keep, so that later runs skip loading the tables.
#
# Usage: benchmarks/rollout-load.sh [OPTION OF 'cluster up']...    for example --set tls=always
set -euo pipefail

shard_count=${SHARDS:-16}
router_count=${ROUTERS:-4}
consumer_count=${CONSUMERS:-4}
rates=${RATES-20000}
workload=${WORKLOAD:-steady}
warm_up_seconds=${FIRST_WARM_UP_SECONDS:-25}
seconds=${SECONDS_PER_RUN:-20}

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
work=$(mktemp -d)
cluster_directory=${CLUSTER:-$work/cluster}
cluster=(--cluster "$cluster_directory")
trap 'wait; "$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

# Rolls out the statements of phase $1 over the measured time, which starts at epoch second $2.
run_rollout() {
  "$schemalog" bench statements "$1" --round "$round" >"$work/$1.sql"
  while ((EPOCHSECONDS < $2 - 1)); do sleep 0.1; done
  "$schemalog" rollout start "${cluster[@]}" --file "$work/$1.sql" --duration "$((seconds - 2))s" \
    --allow-breaking --wait
}

measure_rate() {
  local rate=$1 phase=$2 start=$((EPOCHSECONDS + ${START_DELAY_SECONDS:-8})) pids=()
  local schedule=("${cluster[@]}" --start-at "$start" --warm-up "${warm_up_seconds}s")
  schedule+=(--duration "${seconds}s")
  "$schemalog" bench run "${schedule[@]}" --rate "$rate" --workload "$workload" \
    --threads $(((rate + 9999) / 10000)) --output "$work/run.json" &
  pids+=($!)
  "$schemalog" bench consume "${schedule[@]}" --consumers "$consumer_count" \
    --output "$work/consume.json" &
  pids+=($!)
  "$schemalog" bench monitor "${schedule[@]}" --output "$work/monitor.json" &
  pids+=($!)
  run_rollout "$phase" $((start + warm_up_seconds))
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# Prints the main figures of the report on standard input. The rate is the measured one, which is
# below the requested one if the generator started late.
summarize_report() {
  awk -F '  +' '
    { count[$1] = $2; percentiles[$1] = $3 "/" $4 "/" $5; p99[$1] = $4 }
    END {
      printf "%6d %23s %23s %9.2f %7.1f %7.1f %6d %5d\n", count["requests per second"], percentiles["reads"],
        percentiles["writes"], p99["generator send delay"], count["servers: busy millicores"] / 1000,
        count["routers: busy millicores"] / 1000, count["failed requests"], count["violations"]
    }'
}

"$schemalog" cluster up "${cluster[@]}" --shards "$shard_count" --routers "$router_count" "$@" >&2
# The round names the added column, so each run on a kept cluster needs a new one.
round_file=$cluster_directory/benchmark-round
if [[ -e $round_file ]]; then
  round=$(($(<"$round_file") + 1))
else
  "$schemalog" bench prepare "${cluster[@]}" >&2
  round=1
fi
echo "$round" >"$round_file"

cat >"$work/summary" <<'HEADER'

                     Reads, ms              Writes, ms Generator  Server  Router
  Rate           p50/p99/p99.9           p50/p99/p99.9   p99, ms   cores   cores Failed Wrong
HEADER
phases=(expand contract)
run_count=0
for rate in $rates; do
  phase=${phases[run_count++ % 2]}
  # In the background, because 'set -e' has no effect in a function on the left of '||'.
  measure_rate "$rate" "$phase" >"$work/log" 2>&1 &
  wait $! || {
    tail -n 30 "$work/log"
    cat "$work/summary"
    exit 1
  }
  echo "Rate: $rate requests/s"
  "$schemalog" bench report "$work"/{run,consume,monitor}.json | tee "$work/report"
  summarize_report <"$work/report" >>"$work/summary"
  warm_up_seconds=${LATER_WARM_UP_SECONDS:-10}
done
cat "$work/summary"
