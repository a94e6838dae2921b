#!/usr/bin/env bash
# Finds the rates that one machine serves with a read p99 of 10 ms, a write p99 of 20 ms and no
# failure. It starts a packed cluster and, at each rate of RATES in turn, drives open-loop load while
# a rollout changes the busiest tables. The last lines have one summary a rate, with the CPU time of
# a query and of each kind of thread. The exit status is 1 after a wrong answer or an incomplete run, and 0 after a mere miss.
#
# Usage: benchmarks/capacity.sh [OPTION OF 'cluster up']...    for example --set tls=always
#
#   RATES='30000 100000 200000' benchmarks/capacity.sh
#   SCHEMALOG=../other-checkout/bin/schemalog RATES='30000:20 50000' benchmarks/capacity.sh
#
# A rate is measured for SECONDS_PER_RUN, or for the seconds that follow its colon.
# GENERATOR selects the build that drives the load; it must be of the cluster's release. CLUSTER names
# a cluster directory to keep, so that later runs skip loading the tables, and OUTPUT_DIRECTORY one for
# the reports. PROBE is a command, such as a profiler, that starts with each measurement and receives
# the cluster directory, the measurement's seconds and the output directory.
set -euo pipefail

shard_count=${SHARDS:-256}
router_count=${ROUTERS:-4}
consumer_count=${CONSUMERS:-2}
connection_count=${CONNECTIONS:-2048}
rates=${RATES:-30000 100000 200000}
workload=${WORKLOAD:-steady}
warm_up_seconds=${WARM_UP_SECONDS:-15}
# The audit reads every table in this time.
start_delay_seconds=${START_DELAY_SECONDS:-10}
rate_per_generator=${RATE_PER_GENERATOR:-300000}
# A thread sends about 30,000 requests a second at most, and queues them well before that.
rate_per_generator_thread=${RATE_PER_GENERATOR_THREAD:-18000}
read -ra run_options <<<"${RUN_OPTIONS:-}"

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
generator=${GENERATOR:-$schemalog}
temporary_directory=$(mktemp -d)
cluster_directory=${CLUSTER:-$temporary_directory/cluster}
cluster=(--cluster "$cluster_directory")
trap 'wait; "$schemalog" cluster down "${cluster[@]}" >/dev/null 2>&1; rm -rf "$temporary_directory"' EXIT

wait_until_epoch_second() { while ((EPOCHSECONDS < $1)); do sleep 0.05; done; }

# Prints the process ids of the nodes whose names start with $1.
list_node_pids() { awk 'FNR == 1 { print $1 }' "$cluster_directory/run/$1"*.pid | sort -u; }

# Prints the clock ticks of CPU time that the processes in the arguments have used together.
sum_cpu_ticks() {
  for pid in "$@"; do cat "/proc/$pid/stat" 2>/dev/null || true; done |
    awk '{ sub(/.*\) /, ""); total += $12 + $13 } END { print total + 0 }'
}

# Prints the time, and the ticks of servers, routers, generators, the whole machine and its steal.
sample_cpu() {
  echo "$EPOCHREALTIME $(sum_cpu_ticks "${server_pids[@]}") $(sum_cpu_ticks "${router_pids[@]}")" \
    "$(sum_cpu_ticks "${generator_pids[@]}") $(awk '$1 == "cpu" { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat)"
}

# Prints the role, id, clock ticks and name of each thread of the servers, routers and generators.
sample_threads() {
  local role pid
  for role in server router generator; do
    local -n pids=${role}_pids
    for pid in "${pids[@]}"; do cat "/proc/$pid"/task/*/stat 2>/dev/null || true; done |
      awk -v role="$role" '{ id = $1; name = $0; sub(/^[^(]*\(/, "", name); sub(/\).*/, "", name)
        gsub(/[^A-Za-z]/, "", name); sub(/.*\) /, ""); print role, id, $12 + $13, name }'
  done
}

# Prints the cores that each kind of thread, and its busiest one, used between samples $1 and $2, $3 seconds apart.
summarize_threads() {
  awk -v scale="$(($3 * $(getconf CLK_TCK)))" '
    NR == FNR { before[$2] = $3; next }
    { kind = $1 ":" $4; cores = ($3 - before[$2]) / scale; total[kind] += cores; if (cores > most[kind]) most[kind] = cores }
    END { for (kind in total) if (total[kind] >= 0.2) printf "%s=%.1f/%.2f\n", kind, total[kind], most[kind] }' "$1" "$2" |
    sort | paste -sd' '
}

# Prints the megabytes that the processes in the arguments have resident, without mapped files.
sum_resident_megabytes() {
  for pid in "$@"; do cat "/proc/$pid/status"; done |
    awk '/^Rss(Anon|Shmem)/ { total += $2 } END { printf "%d", total / 1024 }'
}

# Adds a column to the busiest tables, or drops the one that the previous run added, from epoch
# second $1 on. The count of runs survives with the cluster directory.
run_rollout() {
  local count_file=$cluster_directory/benchmark-run-count phases=(expand contract) run_count
  run_count=$(cat "$count_file" 2>/dev/null || echo 0)
  echo $((run_count + 1)) >"$count_file"
  "$schemalog" bench statements "${phases[run_count % 2]}" --round $((run_count / 2 + 1)) \
    >"$temporary_directory/change.sql"
  wait_until_epoch_second $(($1 - 1))
  "$schemalog" rollout start "${cluster[@]}" --file "$temporary_directory/change.sql" \
    --duration "$((seconds - 2))s" --allow-breaking --wait
}

# Measures rate $1, writes its files to directory $2, and appends its line to the summary.
measure_rate() {
  local rate=$1 output_directory=$2 start=$((EPOCHSECONDS + start_delay_seconds)) other_pids=() status=0
  local measurement_start=$((start + warm_up_seconds))
  local schedule=("${cluster[@]}" --start-at "$start" --warm-up "${warm_up_seconds}s" --duration "${seconds}s")
  local generator_count=$(((rate - 1) / rate_per_generator + 1))
  mkdir -p "$output_directory"
  generator_pids=()
  for ((index = 0; index < generator_count; index++)); do
    "$generator" bench run "${schedule[@]}" --rate "$rate" --workload "$workload" \
      --generator "$index/$generator_count" --connections $((connection_count / generator_count)) \
      --threads $(((rate / generator_count - 1) / rate_per_generator_thread + 1)) "${run_options[@]}" \
      --output "$output_directory/run$index.json" >"$output_directory/run$index.log" 2>&1 &
    generator_pids+=($!)
  done
  if ((consumer_count > 0)); then
    "$generator" bench consume "${schedule[@]}" --consumers "$consumer_count" \
      --output "$output_directory/consume.json" >"$output_directory/consume.log" 2>&1 &
    other_pids+=($!)
  fi
  run_rollout "$measurement_start" >"$output_directory/rollout.log" 2>&1 &
  other_pids+=($!)

  wait_until_epoch_second "$measurement_start"
  local first_sample last_sample memory
  first_sample=$(sample_cpu)
  sample_threads >"$output_directory/first-threads"
  if [[ -n ${PROBE:-} ]]; then
    $PROBE "$cluster_directory" "$seconds" "$output_directory" >"$output_directory/probe.log" 2>&1 &
    other_pids+=($!)
  fi
  wait_until_epoch_second $((measurement_start + seconds - 1))
  last_sample=$(sample_cpu)
  sample_threads >"$output_directory/last-threads"
  memory=$(sum_resident_megabytes "${server_pids[@]}")+$(sum_resident_megabytes "${router_pids[@]}")

  for pid in "${generator_pids[@]}" "${other_pids[@]}"; do wait "$pid" || status=1; done
  "$generator" bench report "$output_directory"/*.json --series "$output_directory/series.csv" \
    >"$output_directory/report.txt" 2>&1 || status=1
  cat "$output_directory/report.txt"
  if ((status != 0)); then
    tail -n 5 "$output_directory"/*.log
    exit_status=1
  fi
  awk -F '  +' -v first="$first_sample" -v last="$last_sample" -v status="$status" -v rate="$rate" \
    -v memory="$memory" -v ticks_per_second="$(getconf CLK_TCK)" '
    { count[$1] = $2; percentiles[$1] = $3 "/" $4 "/" $5; p99[$1] = $4 + 0 }
    END {
      split(first, before, " "); split(last, after, " ")
      for (i = 2; i <= 6; i++) cores[i] = (after[i] - before[i]) / ticks_per_second / (after[1] - before[1])
      measured_rate = count["requests per second"] + 0
      scale = measured_rate > 0 ? 1e6 / measured_rate : 0
      is_met = measured_rate >= 0.98 * rate && p99["reads"] <= 10 && p99["writes"] <= 20 && count["failed requests"] == 0
      printf "%s rate=%d read_ms=%s write_ms=%s send_p99_ms=%s failed=%d wrong=%d", status ? "error" : is_met ? "met" : "missed",
        measured_rate, percentiles["reads"], percentiles["writes"], p99["generator send delay"], count["failed requests"], count["violations"]
      printf " server_us=%.1f router_us=%.1f generator_us=%.1f busy_cores=%.1f steal_cores=%.1f rss_mb=%s\n",
        cores[2] * scale, cores[3] * scale, cores[4] * scale, cores[5], cores[6], memory
    }' "$output_directory/report.txt" >>"$temporary_directory/summary"
  {
    echo "  read p99 of each second: $(awk -F, '$1 == "reads" { printf "%.0f ", $5 }' "$output_directory/series.csv")"
    echo "  cores, all/busiest: $(summarize_threads "$output_directory"/{first,last}-threads $((seconds - 1)))"
  } >>"$temporary_directory/summary"
}

if [[ -e $cluster_directory/cluster.yaml ]]; then
  "$schemalog" cluster up "${cluster[@]}" "$@" >&2
else
  "$schemalog" cluster up "${cluster[@]}" --shards "$shard_count" --routers "$router_count" \
    --servers-per-process "${SERVERS_PER_PROCESS:-$shard_count}" "$@" >&2
  "$schemalog" bench prepare "${cluster[@]}" --tables "${TABLES:-5000}" --rows "${ROWS:-20000}" >&2
fi
mapfile -t server_pids < <(list_node_pids shard)
mapfile -t router_pids < <(list_node_pids router)

# Cold JVMs would otherwise build a backlog that outlasts the first warm-up.
"$generator" bench run "${cluster[@]}" --rate $((${rates%%[: ]*} / 4)) --workload "$workload" --no-audit \
  --warm-up 0s --duration "${warm_up_seconds}s" >/dev/null

exit_status=0
run_index=0
for entry in $rates; do
  IFS=: read -r rate seconds <<<"$entry"
  seconds=${seconds:-${SECONDS_PER_RUN:-60}}
  measure_rate "$rate" "${OUTPUT_DIRECTORY:-$temporary_directory}/$((run_index++))-$rate"
done
printf '\nLatencies are p50/p99/p99.9; rss_mb is of servers + routers.\n'
cat "$temporary_directory/summary"
exit "$exit_status"
