#!/usr/bin/env bash
# Compares the latency of SQL during a rollout with deltas, and with a server that also sends every
# table's definition to every router with each delta. That server is a patched copy of this build.
# The runs alternate; the variables and options are those of rollout-load.sh.
#
# Usage: benchmarks/resend-everything.sh [OPTION OF 'cluster up']...
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
jdk=$("$root/bin/find-jdk")

"$root/bin/schemalog" --help >/dev/null
for design in deltas resend_everything; do
  mkdir "$work/$design"
  cp -r "$root/bin" "$root/cli/target/lib" "$work/$design"
done

# A router decodes and stores the definitions of a Fetched message, even one that it did not request.
# CREATE TABLE is exempt, or loading the tables would not finish.
original=$root/tracker/src/main/java/io/schemalog/tracker/PublisherSession.java
sed '/expectedAcknowledgements.add(subscription);/a\
if (((TrackerMessage.Delta) update).tables().getLast().replacedIndex() == 0)\
connection.send(new Fetched(-1, List.of(), List.copyOf(history.catalog().toSortedMap().values())));' \
  "$original" >"$work/PublisherSession.java"
if cmp -s "$original" "$work/PublisherSession.java"; then
  echo "the patch no longer applies to $original" >&2
  exit 1
fi
"$jdk/bin/javac" -cp "$work/deltas/lib/*" -d "$work/classes" "$work/PublisherSession.java"
"$jdk/bin/jar" -uf "$work"/resend_everything/lib/schemalog-tracker-*.jar -C "$work/classes" .

echo "Latency in ms: count, p50, p99, p99.9, max"
for _ in $(seq "${ROUNDS:-3}"); do
  for design in ${DESIGNS:-deltas resend_everything}; do
    echo "$design"
    SCHEMALOG=$work/$design/bin/schemalog "$root/benchmarks/rollout-load.sh" "$@" |
      grep -E '^(reads|writes)  |unchanged|from saved|failed|violations|routers: .*tracker'
  done
done
