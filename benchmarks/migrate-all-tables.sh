#!/usr/bin/env bash
# Alters every table of 'bench prepare', one shard at a time. Prints the seconds a shard, each
# router's notification bytes a shard, and latency before and during the migration. Then checks
# that every shard's history has each statement exactly once, and exits with 1 if not.
#
# Without CLUSTER, it starts a temporary cluster on this machine and sends RATE queries a second.
# CLUSTER names a running, prepared cluster, whose nodes may be on other machines. With RATE=0, run
# 'bench run' beside it; see docs/benchmarking.md. KILL_SHARD kills that shard's primary, which must
# be on this machine, in the middle of its step. SCHEMALOG selects another build. Needs jq and curl.
#
# Usage: benchmarks/migrate-all-tables.sh [OPTION OF 'cluster up']...
set -euo pipefail

table_count=${TABLES:-5000}
change=${CHANGE:-expand}
round=${ROUND:-1}
load_seconds=${LOAD_SECONDS:-20}

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
work=$(mktemp -d)
cluster=(--cluster "${CLUSTER:-$work/cluster}")
trap 'wait; [[ -v CLUSTER ]] || "$schemalog" cluster down "${cluster[@]}" >&2; rm -rf "$work"' EXIT

if [[ ! -v CLUSTER ]]; then
  "$schemalog" cluster up "${cluster[@]}" --shards "${SHARDS:-4}" --routers "${ROUTERS:-2}" "$@" >&2
  "$schemalog" bench prepare "${cluster[@]}" --tables "$table_count" >&2
fi
"$schemalog" status "${cluster[@]}" --json >"$work/status.json"
shard_count=$(jq '.servers | length / 3' "$work/status.json")
rate=${RATE:-$((1000 * shard_count))}

# Prints one line a router: the bytes that it has sent and received on tracker connections.
read_notification_bytes() {
  jq -r '.routers[].http_address' "$work/status.json" | while read -r address; do
    curl -sf "http://$address/metrics" |
      awk '/_bytes[a-z_]*\{.*service="tracker"/ { sum += $2 } END { printf "%.0f\n", sum }'
  done
}

# Starts load and a consumer, which measure for $load_seconds from epoch second $2.
start_load() {
  local schedule=("${cluster[@]}" --start-at "$(($2 - 10))" --warm-up 10s --duration "${load_seconds}s")
  "$schemalog" bench run "${schedule[@]}" --rate "$rate" \
    --output "$work/$1-run.json" >/dev/null &
  "$schemalog" bench consume "${schedule[@]}" --output "$work/$1-consume.json" >/dev/null &
}

# Kills the primary of shard $1 once a third of its tables are changed, and starts it again.
kill_primary() {
  local name pid address first_index
  read -r name pid address < <("$schemalog" status "${cluster[@]}" --json |
    jq -r ".servers[] | select(.shard == $1 and .role == \"primary\") | \"\(.name) \(.pid) \(.http_address)\"")
  count_changes() { curl -sf "http://$address/schema-timestamps" | awk 'END { print $2 + 0 }'; }
  first_index=$(count_changes)
  touch "$work/killer-ready"
  while (($(count_changes) < first_index + table_count / 3)); do sleep 0.02; done
  kill -9 "$pid"
  echo "Killed $name during its step"
  sleep 5
  "$schemalog" cluster start "${cluster[@]}" "$name" >&2
}

"$schemalog" bench statements "$change" --tables "$table_count" --round "$round" >"$work/migration.sql"
if [[ -v KILL_SHARD ]]; then
  kill_primary "$KILL_SHARD" &
  until [[ -e $work/killer-ready ]]; do sleep 0.1; done
fi
if ((rate > 0)); then
  start_load before $((EPOCHSECONDS + 18))
  wait -n && wait -n
  start=$((EPOCHSECONDS + 18))
  start_load during "$start"
  while ((EPOCHSECONDS < start)); do sleep 0.1; done
fi

read_notification_bytes >"$work/bytes-before"
start_time=$EPOCHREALTIME
# A short duration leaves no interval between shards, and still changes one at a time.
id=$("$schemalog" rollout start "${cluster[@]}" --file "$work/migration.sql" \
  --duration "${DURATION:-1s}" --allow-breaking --wait)
end_time=$EPOCHREALTIME
read_notification_bytes >"$work/bytes-after"
wait

for phase in before during; do
  if ((rate > 0)); then
    echo "Load $phase the migration:"
    "$schemalog" bench report "$work/$phase"-{run,consume}.json
  fi
done

# Prints the shard, the seconds from its first change to its last, and "ok" or what is wrong.
check_shard() {
  "$schemalog" history --cluster "$1" --shard "$4" --json | jq -rs --arg id "$2" --argjson count "$3" '
    def seconds: (.[:19] + "Z" | fromdate) + (.[19:-1] | "0" + . | tonumber);
    map(select(.rollout == $id)) | (map(.table) | unique | length) as $tables
    | "\(.[0].position | split(":")[0]) \((.[-1].time | seconds) - (.[0].time | seconds)) "
      + if length == $count and $tables == $count then "ok" else "\(length) changes of \($tables) tables" end'
}
export -f check_shard
export schemalog
seq 0 $((shard_count - 1)) |
  xargs -P "$(nproc)" -n 1 bash -o pipefail -c 'check_shard "$@"' _ "${cluster[1]}" "$id" "$table_count" |
  sort -n -k 2 >"$work/shards"

echo "Rollout $id, driven by $("$schemalog" rollout show "${cluster[@]}" "$id" --json | jq -r .driver), from epoch second $start_time to $end_time"
awk -v start="$start_time" -v end="$end_time" '
  { seconds[NR] = $2 }
  END {
    printf "Time: %.1f s in all, %.2f s a shard; a step took %.2f s in the median and %.2f s at most\n",
      end - start, (end - start) / NR, seconds[int((NR + 1) / 2)], seconds[NR]
  }' "$work/shards"
paste "$work"/bytes-{before,after} | awk -v shards="$shard_count" '
  { bytes = ($2 - $1) / shards; sum += bytes; if (bytes > most) most = bytes }
  END { printf "Notifications a shard and router, with heartbeats: %.0f KB on average, %.0f KB at most\n", sum / NR / 1000, most / 1000 }'
if grep -v ' ok$' "$work/shards"; then
  echo "The history of these shards is wrong"
  exit 1
fi
echo "All $shard_count shards have each of the $table_count changes exactly once"
