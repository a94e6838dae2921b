#!/usr/bin/env bash
# Measures the latency of unchanged tables on one shard while other tables of that shard change.
# Runs without DDL alternate with runs during which one kind of DDL, or a reader that catches up,
# repeats from start to end.
#
# Usage: benchmarks/unchanged-tables.sh [BASE_PORT]    (needs the mysql client on PATH)
set -euo pipefail

rate=${RATE:-2000}
seconds=${SECONDS_PER_RUN:-15}
warm_up=${WARM_UP:-60s}
rounds=${ROUNDS:-3}
kinds=${KINDS:-none change_type none migrate_tables none build_index none catch_up}

schemalog=$(dirname "$0")/../bin/schemalog
work=$(mktemp -d)
cluster=(--cluster "$work/cluster")
trap 'rm -f "$work/repeat"; wait; "$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

run_sql() { mysql --defaults-file="$work/cluster/client.cnf" orders:0; }

run_rollout() {
  "$schemalog" rollout start "${cluster[@]}" --file "$work/$1.sql" --duration 0s --allow-breaking \
    --wait >/dev/null 2>&1
}

none() { sleep 0.2; }

change_type() {
  local start=$SECONDS
  run_sql <<<"ALTER TABLE large MODIFY amount VARCHAR(20); ALTER TABLE large MODIFY amount INT"
  echo "two type changes took $((SECONDS - start)) s"
}

# The replicas build the index after the primary, so it is dropped only after as long again.
build_index() {
  local start=$SECONDS
  run_sql <<<"CREATE INDEX by_code ON large (code)"
  echo "CREATE INDEX took $((SECONDS - start)) s"
  sleep $((SECONDS - start))
  run_sql <<<"DROP INDEX by_code ON large"
}

catch_up() {
  "$schemalog" stream "${cluster[@]}" --from earliest --until now >/dev/null 2>&1
}

migrate_tables() { run_rollout add && run_rollout drop; }

run_load() {
  # C2 would still be compiling the generator during these short runs.
  SCHEMALOG_OPTIONS=-XX:TieredStopAtLevel=1 "$schemalog" bench run "${cluster[@]}" --rate "$rate" \
    --connections 32 --no-audit --warm-up "$1" --duration "${seconds}s" 2>/dev/null
}

"$schemalog" cluster up "${cluster[@]}" --shards 1 --routers 1 --base-port "${1:-13300}" >&2
"$schemalog" bench prepare "${cluster[@]}" 2>/dev/null >&2
seq -f 'CREATE TABLE migrated%g (id BIGINT PRIMARY KEY, amount INT);' 5000 >"$work/create.sql"
seq -f 'ALTER TABLE migrated%g ADD note VARCHAR(40) AFTER id;' 5000 >"$work/add.sql"
seq -f 'ALTER TABLE migrated%g DROP note;' 5000 >"$work/drop.sql"
run_rollout create
run_sql <<<"CREATE TABLE large (id BIGINT PRIMARY KEY, amount INT, code INT)"
awk 'BEGIN { for (id = 0; id < 1000000; id++)
  printf "%s(%d,%d,%d)%s", id % 2000 ? "," : "INSERT INTO large VALUES ", id, id,
    id * 7919 % 1000003, id % 2000 == 1999 ? ";\n" : "" }' | run_sql
seconds=1 run_load "$warm_up" >/dev/null

echo "Latency in ms: count, p50, p99, p99.9, max"
for _ in $(seq "$rounds"); do
  for kind in $kinds; do
    touch "$work/repeat"
    # After the warm-up has begun, since a server without queries does not pace DDL.
    sleep 6 && while [[ -e $work/repeat ]]; do "$kind"; done &
    run_load 5s | awk -v kind="$kind" '
      /^(reads|writes)  +[0-9]|^(failed requests|violations)/ { $1 = $1; line = line " | " $0 }
      END { printf "%-14s%s\n", kind, line }'
    rm "$work/repeat"
    wait $!
  done
done
