#!/usr/bin/env bash
# Measures a cold cluster that shares few cores with its load generator: it loads the tables, stops
# and starts the cluster, and at once sends the full load. With FRESH=1 it does not restart the
# cluster after loading. SCHEMALOG selects another build to compare with.
#
# Usage: taskset -c 0-3 benchmarks/cold-start.sh [OPTION OF 'cluster up']...
set -euo pipefail

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
work=$(mktemp -d)
run_command() { "$schemalog" "$@" --cluster "$work/cluster"; }
trap 'run_command cluster down >&2; rm -rf "$work"' EXIT

start_cluster() {
  local start=$SECONDS
  run_command cluster up "$@" >&2
  echo "cluster up: $((SECONDS - start)) s"
}

start_cluster --shards "${SHARDS:-8}" "$@"
run_command bench prepare >&2
if [[ -z ${FRESH:-} ]]; then
  run_command cluster down >&2
  start_cluster
fi
run_command bench run --rate "${RATE:-3000}" --warm-up 0s --duration 50s --no-audit \
  --output "$work/run.json" >&2
"$schemalog" bench report "$work/run.json" --series "$work/series.csv" |
  grep -E '^(Latency|reads  |writes  |failed|violations)'
echo "Read p99 of every fifth second:" \
  "$(awk -F, '$1 == "reads" && second++ % 5 == 0 { printf "%.0f ", $5 }' "$work/series.csv")"
