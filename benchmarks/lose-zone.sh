#!/usr/bin/env bash
# Runs a packed cluster in three zones of one machine each, on loopback. Under open-loop load, the third
# zone is lost for good; later the second machine is stopped cleanly and started again, with no operator.
# The last line has the longest wait of a request after the loss, and the time to serve after that start.
# The exit status is 1 after a wrong answer, a lost write or a cluster that does not serve again.
#
# Usage: benchmarks/lose-zone.sh [OPTION OF 'cluster init']...    for example --set tls=always
#
#   RATE=140000 benchmarks/lose-zone.sh
#   SIGNAL=STOP SHARDS=12 TABLES=100 ROWS=2000 RATE=2000 benchmarks/lose-zone.sh
#
# SIGNAL is KILL, which closes the zone's connections, or STOP, which is silent like a power loss. The
# routers run in the first two zones. OUTPUT_DIRECTORY keeps the report, its series and the nodes' logs.
# It needs curl and jq.
set -euo pipefail

shard_count=${SHARDS:-256}
router_count=${ROUTERS:-4}
connection_count=${CONNECTIONS:-2048}
rate=${RATE:-70000}
signal=${SIGNAL:-KILL}
warm_up_seconds=${WARM_UP_SECONDS:-30}
loss_seconds=${SECONDS_BEFORE_REBOOT:-20}
reboot_seconds=${SECONDS_AFTER_REBOOT:-60}
# The audit reads every table in this time.
start_delay_seconds=${START_DELAY_SECONDS:-10}
rate_per_generator=${RATE_PER_GENERATOR:-100000}
rate_per_generator_thread=${RATE_PER_GENERATOR_THREAD:-18000}
read -ra run_options <<<"${RUN_OPTIONS:-}"

schemalog=${SCHEMALOG:-$(dirname "$0")/../bin/schemalog}
directory=$(mktemp -d)
output_directory=${OUTPUT_DIRECTORY:-$directory}
cluster=(--cluster "$directory/127.0.0.11")
hosts=(127.0.0.1 127.0.0.2 127.0.0.3 127.0.0.11 127.0.0.12)
rebooted=127.0.0.2 lost=127.0.0.3
lost_pids=() generator_pids=()

# shellcheck disable=SC2317 # The trap calls it.
stop_cluster() {
  kill "${generator_pids[@]}" 2>/dev/null || true
  if [[ $signal == STOP ]]; then kill -KILL "${lost_pids[@]}" 2>/dev/null || true; fi
  for host in "${hosts[@]}"; do
    "$schemalog" cluster down --cluster "$directory/$host" >/dev/null 2>&1 || true
    cp -r "$directory/$host/logs" "$output_directory" 2>/dev/null || true
  done
  rm -rf "$directory"
}
trap stop_cluster EXIT

start_host() { "$schemalog" cluster up --cluster "$directory/$1" --host "$1" >&2; }
wait_until_epoch_second() { while ((EPOCHSECONDS < $1)); do sleep 0.01; done; }

# Returns once curl succeeds with the arguments, and fails two minutes after the end of the load.
poll_health() {
  until curl --silent --parallel --parallel-immediate --fail-early --noproxy '*' --cacert "$directory/template/ca.pem" --max-time 2 "$@" >/dev/null; do
    ((EPOCHSECONDS < end_second + 120)) || { echo "the cluster does not serve again" >&2 && return 1; }
    sleep 0.1
  done
}

# Prints the health URLs of the nodes that the jq filter $1 selects.
list_health_urls() {
  local scheme=http
  if [[ -e $directory/template/ca.pem ]]; then scheme=https; fi
  "$schemalog" status --json "${cluster[@]}" | jq -r "$1 | \"$scheme://\(.http_address)/health\""
}

mkdir -p "$output_directory"
"$schemalog" cluster init --cluster "$directory/template" --shards "$shard_count" --routers "$router_count" \
  --servers-per-process "${SERVERS_PER_PROCESS:-$shard_count}" \
  --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --router-hosts 127.0.0.11,127.0.0.12 \
  --zone first=127.0.0.1,127.0.0.11 --zone second=127.0.0.2,127.0.0.12 --zone third=127.0.0.3 "$@" >/dev/null
for host in "${hosts[@]}"; do
  cp -a "$directory/template" "$directory/$host"
  start_host "$host"
done
"$schemalog" cluster wait "${cluster[@]}" >&2
"$schemalog" bench prepare "${cluster[@]}" --tables "${TABLES:-5000}" --rows "${ROWS:-20000}" >&2
mapfile -t router_urls < <(list_health_urls '.routers[]')
mapfile -t rebooted_urls < <(list_health_urls ".servers[] | select(.address | startswith(\"$rebooted:\"))")
mapfile -t lost_pids < <(awk 'FNR == 1 { print $1 }' "$directory/$lost/run/"shard*.pid | sort -u)

# Cold JVMs would otherwise build a backlog that outlasts the warm-up.
"$schemalog" bench run "${cluster[@]}" --rate $((rate / 4)) --no-audit --warm-up 0s \
  --duration "$((warm_up_seconds / 2))s" >/dev/null

start=$((EPOCHSECONDS + start_delay_seconds))
loss_second=$((start + warm_up_seconds + 5))
reboot_second=$((loss_second + loss_seconds))
end_second=$((reboot_second + reboot_seconds))
generator_count=$(((rate - 1) / rate_per_generator + 1))
for ((index = 0; index < generator_count; index++)); do
  "$schemalog" bench run "${cluster[@]}" --start-at "$start" --warm-up "${warm_up_seconds}s" \
    --duration "$((end_second - start - warm_up_seconds))s" --rate "$rate" \
    --generator "$index/$generator_count" --connections $((connection_count / generator_count)) \
    --threads $(((rate / generator_count - 1) / rate_per_generator_thread + 1)) "${run_options[@]}" \
    --output "$output_directory/run$index.json" >"$output_directory/run$index.log" 2>&1 &
  generator_pids+=($!)
done

wait_until_epoch_second "$loss_second"
kill "-$signal" "${lost_pids[@]}"
wait_until_epoch_second "$reboot_second"
"$schemalog" cluster down --cluster "$directory/$rebooted" >&2
launch_time=$EPOCHREALTIME
start_host "$rebooted" &
poll_health "${rebooted_urls[@]}"
started_time=$EPOCHREALTIME
poll_health --fail "${rebooted_urls[@]}" "${router_urls[@]}"
healthy_time=$EPOCHREALTIME

status=0
for pid in "${generator_pids[@]}"; do wait "$pid" || status=1; done
generator_pids=()
"$schemalog" bench report "$output_directory"/run*.json --series "$output_directory/series.csv" \
  >"$output_directory/report.txt" 2>&1 || status=1
cat "$output_directory/report.txt"
if ((status != 0)); then tail -n 5 "$output_directory"/run*.log; fi

cat <<'TEXT'

gap_s is the slowest request from the loss until the reboot; a failed one counts as 10 s. From the launch of the rebooted
servers, started_s is the time until all of them listen, serving_s until they and the routers are healthy, and
recovered_s until no request takes over 1 s.
TEXT
awk -F, -v loss="$loss_second" -v reboot="$reboot_second" -v launch="$launch_time" -v healthy="$healthy_time" \
  -v started="$started_time" -v rate="$rate" -v status="$status" '
  $1 != "reads" && $1 != "writes" { next }
  $2 < loss - 1 && $5 > p99_before { p99_before = $5 }
  $2 >= loss - 1 && $2 < reboot - 1 && $7 > gap { gap = $7 }
  $2 >= reboot - 1 && $7 > 1000 && $2 + 1 > recovered { recovered = $2 + 1 }
  END {
    printf "%s rate=%d p99_before_ms=%.1f gap_s=%.2f stop_s=%.1f started_s=%.1f serving_s=%.1f recovered_s=%.1f\n",
      status ? "error" : "ok", rate, p99_before, gap / 1000, launch - reboot, started - launch, healthy - launch,
      (recovered > launch ? recovered - launch : 0)
  }' "$output_directory/series.csv"
exit "$status"
