#!/usr/bin/env bash
# Runs valid statements of extreme sizes on one shard, while another process reads and writes a
# second table. For each step it prints the outcome, the nodes that exited, the elections and that
# probe's worst latency. It fails on an exit, an election, an undocumented error, missing rows or a
# latency of 100 ms.
#
# Usage: benchmarks/extreme-statements.sh [SCENARIO...]    (the names that it prints; default: all)
set -euo pipefail

cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

./mvnw -B -q -Dquick -DskipTests -pl acceptance -am package dependency:copy-dependencies \
  -DoutputDirectory="$work/lib" >&2
cp -r acceptance/target/test-classes "$work/classes"
"$(bin/find-jdk)/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -Dschemalog.home="$PWD" -cp "$work/classes:$(printf '%s:' "$work"/lib/*.jar)" \
  io.schemalog.acceptance.limits.ExtremeStatementBenchmark "$@"
