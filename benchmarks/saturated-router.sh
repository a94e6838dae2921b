#!/usr/bin/env bash
# Compares routers side by side on one cluster with TLS: first their latency at the full load's 7,500
# queries/s, and then their rate on one saturated core with 3,000 connections. Each variant is a
# built checkout, optionally followed by JVM options. Router N is pinned to core N.
#
# Usage: benchmarks/saturated-router.sh ../old . '. -XX:+UseCompactObjectHeaders'
set -euo pipefail

variants=("$@")
routers=("${!variants[@]}")
base_port=${BASE_PORT:-13300}
schemalog=$(dirname "$0")/../bin/schemalog
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap '"$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

# Starts one generator for each router. The arguments are options of 'bench run'.
start_generators() {
  for index in "${routers[@]}"; do
    "$schemalog" bench run "${cluster[@]}" --routers "router$index" --threads 2 --no-audit "$@" \
      >"$work/report$index" 2>"$work/log$index" &
  done
}

# Prints the finished queries of router $1, and its user and system time in clock ticks.
print_counters() {
  local query_count
  query_count=$(curl -sS -k \
    -u "monitor:$(<"$work/cluster/secrets/monitor.secret")" \
    "https://127.0.0.1:$((base_port + 3 * $1 + 1))/metrics" |
    awk '/^schemalog_router_queries_total/ { sum += $2 } END { printf "%d", sum }')
  echo "$query_count $(cut -d' ' -f14,15 "/proc/$(<"$work/cluster/run/router$1.pid")/stat") $EPOCHREALTIME"
}

# Appends each router's rate and its user+system microseconds a query over $1 seconds to its result.
measure_routers() {
  local before=()
  for index in "${routers[@]}"; do before[index]=$(print_counters "$index"); done
  sleep "$1"
  for index in "${routers[@]}"; do
    echo "${before[index]} $(print_counters "$index")" | awk '{ count = $5 - $1
      printf " %d/s %.0f+%.0fus", count / ($8 - $4), ($6 - $2) * 1e4 / count, ($7 - $3) * 1e4 / count }' >>"$work/result$index"
  done
}

taskset -p -c "${#variants[@]}-$(($(nproc) - 1))" $$ >/dev/null
"$schemalog" cluster up "${cluster[@]}" --shards "${SHARDS:-32}" --routers "${#variants[@]}" \
  --base-port "$base_port" --set tls=always --set aot_cache=never >&2
"$schemalog" bench prepare "${cluster[@]}" --tables "${TABLES:-5000}" --rows 20000 >&2
for index in "${routers[@]}"; do
  read -r checkout options <<<"${variants[index]}"
  "$schemalog" cluster stop "router$index" "${cluster[@]}" >&2
  SCHEMALOG_ROUTER_OPTIONS=$options "$checkout/bin/schemalog" cluster start "router$index" "${cluster[@]}" >&2
done
"$schemalog" cluster wait "${cluster[@]}" >&2

start_generators --rate 7500 --connections 512 --warm-up 50s --duration 20s
sleep 55
measure_routers 15
wait
for index in "${routers[@]}"; do
  awk '$1 == "reads" && NF == 6 { printf " p99 %s p99.9 %s |", $4, $5 }' "$work/report$index" >>"$work/result$index"
done

start_generators --rate "${RATE:-40000}" --connections 2000 --pool-timeout 1s --warm-up 1s --duration 54s
sleep 22
for index in "${routers[@]}"; do taskset -a -p -c "$index" "$(<"$work/cluster/run/router$index.pid")" >/dev/null; done
sleep 3
for _ in 1 2 3; do measure_routers 8; done
wait
for index in "${routers[@]}"; do
  echo "router$index:$(<"$work/result$index") $(grep -aE '^(violations|failed|client errors)' "$work/report$index" | tr -s ' \n' ' ')"
done
