#!/usr/bin/env bash
# Measures a cluster's capacity, and then what it serves at half of that rate, at twice that rate
# and at half again. Only the last clients retry 9004. The servers are pinned to SERVER_CORES, the
# router to ROUTER_CORES and the generator to GENERATOR_CORES, which selects the bottleneck.
#
# Capacity is the highest rate of answers while the offered rate rises by a quarter at a time from
# FIRST_RATE, until a tenth of it is not served. CAPACITY overrides that measurement.
#
# Usage: benchmarks/overload.sh [OPTION OF 'cluster up']...
set -euo pipefail

server_cores=${SERVER_CORES:-0}
router_cores=${ROUTER_CORES:-1-4}
generator_cores=${GENERATOR_CORES:-5-$(($(nproc) - 1))}
workload=${WORKLOAD:-steady}
connections=${CONNECTIONS:-6000}
phase_seconds=${SECONDS_PER_PHASE:-8}
rounds=${ROUNDS:-3}

schemalog=$(dirname "$0")/../bin/schemalog
generator=${GENERATOR:-$schemalog}
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap '"$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

# Runs a load, and prints the count, p50 and p99 of the answers in each second.
run_load() {
  taskset -c "$generator_cores" "$generator" bench run "${cluster[@]}" --workload "$workload" \
    --threads 6 --no-prepare --no-audit --output "$work/run.json" "$@" >"$work/report" 2>"$work/log" ||
    { cat "$work/report" "$work/log" >&2; return 1; }
  "$generator" bench report "$work/run.json" --series "$work/series.csv" >/dev/null
  awk -F, '$1 == "served" { print $3, $4, $5 }' "$work/series.csv"
}

pin_processes() {
  for pid in $(pgrep -f "$1 $work/cluster"); do taskset -a -p -c "$2" "$pid" >/dev/null; done
}

# Prints the median of column $1 over the lines from $2 to $3.
print_median() {
  sed -n "$2,$3p" | cut -d' ' -f"$1" | sort -g |
    awk '{ values[NR] = $1 } END { print values[int((NR + 1) / 2)] }'
}

"$schemalog" cluster up "${cluster[@]}" --shards "${SHARDS:-8}" --routers 1 \
  --set router_threads="${ROUTER_THREADS:-4}" "$@" >&2
"$generator" bench prepare "${cluster[@]}" --tables 16 --rows 10000 >&2
run_load --rate 20000 --warm-up "${WARM_UP:-65s}" --duration 1s >/dev/null
pin_processes ServerMain "$server_cores"
pin_processes RouterMain "$router_cores"

print_errors() { grep -E '^(failed|violations|client errors)' "$work/report" | tr -s ' \n' ' '; }

# Prints the rate of answers at offered rate $1. Further arguments are options of 'bench run'.
measure_served_rate() { run_load --rate "$@" --warm-up 2s --duration 5s | print_median 1 2 5; }

capacity=${CAPACITY:-0}
if ((capacity == 0)); then
  for ((rate = ${FIRST_RATE:-30000}; ; rate += rate / 4)); do
    served=$(measure_served_rate "$rate" --connections "$connections" --no-overload-retry)
    echo "offered $rate, served $served; $(print_errors)"
    capacity=$((served > capacity ? served : capacity))
    ((served * 10 >= rate * 9)) || break
  done
fi
echo "capacity: $capacity answers/s"
for _ in $(seq "$rounds"); do
  run_load --rate $((capacity / 2)) --surge 4 --connections "$connections" --no-overload-retry \
    --warm-up 6s --duration $((3 * phase_seconds))s >"$work/seconds"
  surge=($((phase_seconds + 1)) $((2 * phase_seconds)))
  echo "at twice the capacity: $(($(print_median 1 "${surge[@]}" <"$work/seconds") * 100 / capacity))% of it," \
    "p50 $(print_median 2 "${surge[@]}" <"$work/seconds") ms," \
    "p99 $(print_median 3 "${surge[@]}" <"$work/seconds") ms;" \
    "$(print_errors)"
  echo "  thousand answers / p99 in ms, from 2 s before the surge:" \
    "$(awk -v first=$((phase_seconds - 1)) 'NR >= first { printf "%.0f/%.0f ", $1 / 1000, $3 }' "$work/seconds")"
done
for connection_count in 768 "$connections"; do
  served=$(measure_served_rate $((2 * capacity)) --connections "$connection_count")
  echo "retrying on $connection_count connections: $((served * 100 / capacity))% of capacity; $(print_errors)"
done
