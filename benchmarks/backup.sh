#!/usr/bin/env bash
# Measures archives, standbys, snapshots and time travel at the treasury's peak rate, on local clusters.
# Run it in the root of the checkout to measure. It needs psql and jq, and about 60 GB of disk at scale 1.
#
#   [SCALE=1] [DURATION_SECONDS=60] benchmarks/backup.sh {baseline|archive|standby|history} [BENCH_OPTIONS...]
set -euo pipefail

scenario=${1:?the scenario is missing}
bench_options=(--scale "${SCALE:-1}" --json "${@:2}")
duration_seconds=${DURATION_SECONDS:-60}
directory=$(mktemp -d)
primary=$directory/primary

stop_clusters() {
  jobs -p | xargs --no-run-if-empty kill || true
  for name in primary restored standby; do
    [ ! -d "$directory/$name" ] || bin/lockstep cluster stop --data-directory "$directory/$name" >/dev/null
  done
  rm -rf "$directory"
}

# Usage: query_status DATA_DIRECTORY JQ_FILTER
query_status() {
  bin/lockstep cluster status --data-directory "$1" --json | jq -r "$2"
}

connect_sql() {
  sql_url=$(query_status "$1" '[.nodes[] | select(.role == "gateway")][0].sql_url')
}

run_sql() {
  psql "$sql_url" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 "$@"
}

# Usage: print_duration LABEL COMMAND...
print_duration() {
  local start_nanos
  start_nanos=$(date +%s%N)
  "${@:2}" >"$directory/output"
  echo "$1: $((($(date +%s%N) - start_nanos) / 1000000)) ms"
}

# Prints the median and the maximum of the numbers on standard input.
print_distribution() {
  sort -n | awk -v label="$1" '{ values[NR] = $1 } END { print label ": median", values[int((NR + 1) / 2)], "max", values[NR], "of", NR }'
}

# Usage: start_traffic SECONDS. Returns once the views exist and the traffic flows.
start_traffic() {
  connect_sql "$primary"
  bin/lockstep bench --data-directory "$primary" "${bench_options[@]}" --warm-up 20s --duration "$1s" >"$directory/bench.json" &
  bench_pid=$!
  until [ -n "$(run_sql --command 'SELECT 1 FROM branch_flow_card LIMIT 1' 2>/dev/null)" ]; do
    kill -0 "$bench_pid"
    sleep 1
  done
}

await_traffic() {
  wait "$bench_pid"
  tail -n 1 "$directory/bench.json" | jq -c '{tps: .transactions_per_second, p99: .visible_p99_with_settlements_ms,
    p99_by_30s: .visible_p99_ms_by_30_seconds, stall: .max_stall_ms, cores: .server_cores}'
}

# Usage: print_lag DATA_DIRECTORY SECONDS
print_lag() {
  local end_seconds=$((SECONDS + $2))
  while [ "$SECONDS" -lt "$end_seconds" ]; do
    query_status "$1" .archive.lag_ms
    sleep 3
  done | print_distribution "lag of $(basename "$1"), ms"
}

start_archived_primary() {
  bin/lockstep cluster start --data-directory "$primary" --node-option "archive=$directory/archive" "$@" >/dev/null
}

measure_baseline() {
  bin/lockstep cluster start --data-directory "$primary" >/dev/null
  start_traffic "$duration_seconds"
  await_traffic
}

# The interval puts a base into the measurement.
measure_archive() {
  start_archived_primary --node-option archive-base-interval=80s
  start_traffic "$duration_seconds"
  sleep 20
  print_lag "$primary" "$duration_seconds"
  await_traffic
  bin/lockstep cluster stop --data-directory "$primary" >/dev/null
  rm -r "$primary"
  echo "archive: $(du -sm "$directory/archive" | cut -f 1) MB"
  print_duration restore bin/lockstep restore "$directory/archive" --data-directory "$directory/restored"
  grep -i checksum "$directory/output"
}

promote_standby() {
  bin/lockstep cluster promote --data-directory "$directory/standby" --discard-after "$1"
  run_sql --command "INSERT INTO watchlist VALUES (-1, 'takeover')" --command 'SELECT count(*) FROM total_by_currency'
}

measure_standby() {
  local archived_timestamp
  start_archived_primary
  until [ "$(query_status "$primary" '.archive.archived_timestamp // 0')" -gt 0 ]; do sleep 1; done
  bin/lockstep cluster start --data-directory "$directory/standby" --standby-of "$directory/archive" \
    --secret-file "$primary/secret" --password-file "$primary/password" >/dev/null
  start_traffic $((duration_seconds + 30))
  sleep 20
  print_lag "$directory/standby" "$duration_seconds"
  connect_sql "$directory/standby"
  archived_timestamp=$(query_status "$primary" .archive.archived_timestamp)
  query_status "$primary" '.nodes[].pid' | xargs kill -KILL "$bench_pid"
  print_duration "takeover until a write is visible" promote_standby "$archived_timestamp"
}

# Usage: read_views AS_OF_CLAUSE. Prints the rows of the 25 views at one timestamp, and then that timestamp.
read_views() {
  {
    echo 'BEGIN READ ONLY;'
    for view in "${views[@]}"; do echo "SELECT * FROM $view $1;"; done
    echo 'COMMIT; SHOW last_read_timestamp;'
  } | run_sql
}

measure_history() {
  local timestamp timestamps=() views=(total_by_currency branch_balance counterparty_exposure limit_breach top_exposure)
  views+=({branch_balance,branch_overdraft,country_balance,region_liquidity}_{current,savings,card,loan,mortgage})
  bin/lockstep cluster start --data-directory "$primary" >/dev/null
  start_traffic $((duration_seconds + 70))
  printf "ALTER MATERIALIZED VIEW %s SET (history_retention = '1 day');" "${views[@]}" | run_sql --single-transaction --file -
  sleep 20
  for _ in 1 2 3 4 5 6; do
    read_views "" >"$directory/rows"
    timestamps+=("$(tail -n 1 "$directory/rows")")
    sort "$directory/rows" >"$directory/rows-${timestamps[-1]}"
    sleep 3
  done
  print_duration "CREATE SNAPSHOT" run_sql --command 'CREATE SNAPSHOT closing'
  # The shards' undo logs would serve a younger timestamp.
  while [ "$(date +%s%3N)" -lt $((timestamps[-1] + 70000)) ]; do sleep 1; done
  for timestamp in "${timestamps[@]}"; do
    print_duration "25 views" read_views "AS OF $timestamp"
    sort "$directory/output" | cmp - "$directory/rows-$timestamp"
  done | cut -d ' ' -f 3 | print_distribution "25 views of $(wc -l <"$directory/rows") rows in the past, ms"
  timestamp=$(run_sql --command 'SELECT timestamp FROM lockstep.snapshots')
  shuf --input-range "1-$(jq -n "${SCALE:-1} * 40000000 | floor")" --head-count 100 |
    sed "s/.*/SELECT * FROM accounts WHERE account_id = & AS OF $timestamp;/" | run_sql --command '\timing on' --file - |
    awk '/^Time:/ { print $2 }' | print_distribution "snapshot lookups, ms"
  await_traffic
}

trap stop_clusters EXIT
"measure_$scenario"
