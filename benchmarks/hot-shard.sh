#!/usr/bin/env bash
# Measures one shard under RATE requests/s, and a light load on all shards with and without it.
# Each load has its own router.
#
# Usage: benchmarks/hot-shard.sh [OPTION OF 'cluster up']...
set -euo pipefail

rate=${RATE:-25000}
seconds=${SECONDS_PER_RUN:-10}
rounds=${ROUNDS:-3}

schemalog=$(dirname "$0")/../bin/schemalog
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap 'wait; "$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

# Runs a load with the options after $1, and prints its figures on one line that starts with $1.
run_load() {
  "$schemalog" bench run "${cluster[@]}" --no-audit --duration "${seconds}s" "${@:2}" 2>/dev/null |
    awk -v label="$1" '
      /^(reads|writes|generator send delay)  +[0-9]|^(failed requests|violations)/ {
        $1 = $1; line = line " | " $0
      }
      END { printf "%-8s%s\n", label, line }'
}

hot=(--workload hot_shard --rate "$rate" --threads 3 --routers router0)
steady=(--rate 1000 --connections 64 --routers router1)

"$schemalog" cluster up "${cluster[@]}" --shards 4 --routers 2 --set router_threads=3 "$@" >&2
"$schemalog" bench prepare "${cluster[@]}" 2>/dev/null >&2
run_load warm-up "${steady[@]}" --warm-up 10s >/dev/null &
run_load warm-up "${hot[@]}" --warm-up 10s >/dev/null
wait $!

echo "Latency in ms: count, p50, p99, p99.9, max"
for _ in $(seq "$rounds"); do
  run_load alone "${steady[@]}" --warm-up 4s
  run_load beside "${steady[@]}" --warm-up 8s &
  run_load hot "${hot[@]}" --warm-up 8s
  wait $!
done
