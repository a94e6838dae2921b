#!/usr/bin/env bash
# A router's CPU time for each query, with TLS and 3,000 client connections. Each argument starts
# one router with that environment variable, and all run at the same time, each at $RATE.
#   benchmarks/router-cpu.sh DEFAULT=1 'SCHEMALOG_ROUTER_OPTIONS=-XX:+UseCompactObjectHeaders'
# Run it in the checkout or release directory that is to be measured.
set -euo pipefail

rate=${RATE:-12000} shards=${SHARDS:-8} warm_up=${WARM_UP:-24} seconds=${DURATION:-8}
variants=("${@:-DEFAULT=1}")
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap 'bin/schemalog cluster down "${cluster[@]}" >/dev/null; rm -rf "$work"' EXIT

# Prints the user and system ticks of the query loop of router $1, and the ticks of its process.
read_ticks() {
  local pid thread
  read -r pid _ <"$work/cluster/run/router$1.pid" || true
  thread=$(dirname "$(grep -l query0 "/proc/$pid/task/"*/comm)")
  echo "$(awk '{print $14, $15}' "$thread/stat") $(awk '{print $14 + $15}' "/proc/$pid/stat")"
}

bin/schemalog cluster up "${cluster[@]}" --shards "$shards" --routers ${#variants[@]} \
  --base-port "${BASE_PORT:-13300}" --set tls=always --set router_threads=1 &>/dev/null
bin/schemalog bench prepare "${cluster[@]}" --tables 300 --rows 6000 &>/dev/null
for index in "${!variants[@]}"; do
  bin/schemalog cluster stop "router$index" "${cluster[@]}" >/dev/null &&
    env "${variants[index]}" bin/schemalog cluster start "router$index" "${cluster[@]}" >/dev/null &
done
wait
start=$(($(date +%s) + 7))
for index in "${!variants[@]}"; do
  bin/schemalog bench run "${cluster[@]}" --routers "router$index" --rate "$rate" --connections 2000 \
    --threads 2 --no-audit --start-at "$start" --warm-up "${warm_up}s" --duration "$((seconds + 1))s" \
    &>"$work/run$index" &
done
sleep $((start + warm_up - $(date +%s)))
for index in "${!variants[@]}"; do before[index]=$(read_ticks "$index"); done
sleep "$seconds"
for index in "${!variants[@]}"; do after[index]=$(read_ticks "$index"); done
wait
for index in "${!variants[@]}"; do
  echo "${before[index]} ${after[index]}" | awk -v scale=$((rate * seconds)) '{
    printf "us a query: loop user %.1f, system %.1f; process %.1f; ",
      ($4 - $1) * 1e4 / scale, ($5 - $2) * 1e4 / scale, ($6 - $3) * 1e4 / scale }'
  awk '/^reads  / {printf "read p50 %s, p99 %s ms; ", $3, $4} /^failed/ {printf "%s failed; ", $3}' "$work/run$index"
  echo "${variants[index]}"
done
