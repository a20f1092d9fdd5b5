#!/usr/bin/env bash
# Loads the treasury from PostgreSQL under write traffic, kills the source's gateway during the snapshot, and then streams
# transfers as fast as PostgreSQL commits them. It fails if a poller of the sink sees a wrong or empty total, or if the
# mirror ends up different from its upstream. The last line of the output is JSON.
#
# ACCOUNT_COUNT sets the size, LOAD_RATE the transfers per second during the snapshot, KILL_SECONDS the time of the kill,
# and STREAM_SECONDS the length of the last phase. RESNAPSHOT=1 also replaces the loaded tables with a second snapshot.
set -euo pipefail
if [ $# -lt 1 ]; then
  echo "usage: $0 OUTPUT_DIRECTORY [options of 'lockstep cluster start']" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(realpath "$1")
project_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
lockstep=$project_directory/bin/lockstep
account_count=${ACCOUNT_COUNT:-40000000}
stream_seconds=${STREAM_SECONDS:-60}
data_directory=$(mktemp -d)
export PATH=${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}:$PATH
export PGHOST=127.0.0.1 PGUSER=postgres PGDATA=$data_directory/postgres
PGPORT=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
export PGPORT
server_user=()
if [ "$(id -u)" = 0 ]; then
  server_user=(runuser -u postgres --)
  chown postgres "$data_directory"
fi
cd "$data_directory"

stop_processes() {
  jobs -p | xargs -r kill 2>/dev/null || true
  "$lockstep" cluster stop --data-directory cluster >/dev/null || true
  "${server_user[@]}" pg_ctl --silent --mode=immediate stop || true
  cp -r cluster/logs "$output_directory" || true
  rm -r "$data_directory"
}
trap stop_processes EXIT

query_upstream() { psql -XqAt -v ON_ERROR_STOP=1 "$@"; }
query_cluster() { query_upstream "$sql_url" "$@"; }
get_millis() { date +%s%3N; }
log_phase() { echo "$(date +%T) $*" >&2; }

# Prints a field of the first gateway whose id is (with $2 = True) or is not (False) $1.
get_gateway_field() {
  "$lockstep" cluster status --data-directory cluster --json | python3 -c "import json, sys
print(next(node['$3'] for node in json.load(sys.stdin)['nodes'] if node['role'] == 'gateway' and (node['id'] == '$1') == $2))"
}

wait_for_source() {
  local deadline_seconds=$((SECONDS + 1800))
  until [ "$(query_cluster -c "SELECT $1 FROM lockstep.connectors WHERE name = 'bank'")" = t ]; do
    [ $SECONDS -lt $deadline_seconds ] || { echo "timeout while waiting for: $1" >&2 && exit 1; }
    sleep 0.2
  done
}

load_upstream() {
  "${server_user[@]}" initdb --username=postgres --auth=trust --locale=C --encoding=UTF8 --no-sync >/dev/null
  "${server_user[@]}" pg_ctl --silent --log=postgres.log start -o "-c listen_addresses=$PGHOST -c unix_socket_directories= \
    -c wal_level=logical -c fsync=off -c full_page_writes=off -c shared_buffers=$((128 + account_count / 7000))MB -c max_wal_size=2GB"
  query_upstream -f "$project_directory/examples/treasury/schema.sql" -f - <<SQL
INSERT INTO branches SELECT i, 'Branch ' || i,
  ('{adriatic,alpine,baltic,benelux,danube,iberia,nordic,rhine,seine,thames}'::text[])[1 + i % 10], 'IT' FROM generate_series(0, 1999) i;
INSERT INTO fx_rates VALUES ('EUR', 1), ('USD', 0.92), ('GBP', 1.17), ('CHF', 1.04);
INSERT INTO counterparties SELECT i, 'Counterparty ' || i,
  ('{banks,energy,funds,industry,insurers,retail,sovereign,technology,transport,utilities}'::text[])[1 + i % 10], 'AA', 1e7
  FROM generate_series(0, 19999) i;
INSERT INTO customers SELECT i, 'Customer ' || i, ('{retail,private,corporate}'::text[])[1 + i % 3], 'IT', i % 101
  FROM generate_series(0, $account_count / 5) i;
INSERT INTO watchlist SELECT i, 'sanctions' FROM generate_series(0, $account_count / 5, 1000) i;
INSERT INTO accounts SELECT i, i / 5, i / 5 % 2000, CASE WHEN i % 53 = 0 THEN i % 20000 END, ('{EUR,USD,GBP,CHF}'::text[])[1 + i % 4],
  CASE WHEN i % 1009 = 0 THEN 'nostro' ELSE ('{current,savings,card,loan,mortgage,deposit,escrow,custody,repo}'::text[])[1 + i % 9] END,
  i % 99991 * 0.25, i % 99991 * 0.25 FROM (SELECT generate_series(0, $account_count - 1)) AS series(i);
CREATE PUBLICATION changes FOR ALL TABLES;
CREATE DATABASE reports;
SQL
  cat >transfer.sql <<SQL
\\set debited random_exponential(0, $account_count / 2 - 1, 5)
\\set credited :debited + 4 * random(1, $account_count / 8)
\\set amount random(1, 500)
WITH debit AS (UPDATE accounts SET balance = balance - :amount::int WHERE account_id = :debited),
  credit AS (UPDATE accounts SET balance = balance + :amount::int WHERE account_id = :credited)
INSERT INTO postings VALUES (txid_current(), :debited, -(:amount::int), 'sepa', now()), (txid_current(), :credited, :amount::int, 'sepa', now());
SQL
}

log_phase "loading $account_count accounts into PostgreSQL"
load_upstream
summary="SELECT string_agg(concat_ws(' ', currency, total, account_count), ',' ORDER BY currency) FROM"
expected_totals=$(query_upstream -c "$summary (SELECT currency, sum(balance) AS total, count(*) AS account_count FROM accounts GROUP BY 1) t")

"$lockstep" cluster start --data-directory cluster --gateways 2 "${@:2}" >/dev/null
sql_url=$(get_gateway_field "" False sql_url)
upstream="host = '$PGHOST', port = $PGPORT, user = postgres"
query_cluster -1 -f "$project_directory/examples/treasury/schema.sql" -f "$project_directory/examples/treasury/views.sql" -f - <<SQL
CREATE TABLE counters (id int PRIMARY KEY, value bigint);
CREATE MATERIALIZED VIEW counter_total AS SELECT sum(value) AS total FROM counters;
CREATE MATERIALIZED VIEW transfer_count AS SELECT count(*) / 2 AS total FROM postings;
CREATE SOURCE bank FROM postgres INTO branches, fx_rates, counterparties, customers, watchlist, accounts, postings
  WITH ($upstream, database = postgres, publication = changes);
CREATE SINK reports FROM total_by_currency, invariant_ledger_mismatch INTO postgres WITH ($upstream, database = reports);
SQL
start_millis=$(get_millis)
pgbench_options=(--no-vacuum --file transfer.sql --protocol prepared --client 8 --jobs 2)
pgbench "${pgbench_options[@]}" --rate "${LOAD_RATE:-5000}" --time 3600 >/dev/null &
traffic_pid=$!
sink_query="$summary total_by_currency WHERE NOT EXISTS (TABLE invariant_ledger_mismatch)"
(
  until query_upstream -d reports -c "$sink_query" >"$output_directory/sink.log" 2>/dev/null; do sleep 0.05; done
  exec psql -XqAt -d reports <<<"$sink_query \\watch 0.05" >>"$output_directory/sink.log" 2>&1
) &

wait_for_source "state = 'snapshotting'"
source_gateway=$(query_cluster -c "SELECT gateway FROM lockstep.connectors WHERE name = 'bank'")
sql_url=$(get_gateway_field "$source_gateway" False sql_url)
source_pid=$(get_gateway_field "$source_gateway" True pid)
# A strict read waits until the workers have computed the newest timestamp, so it measures the delay of other views.
psql -XqAt "$sql_url" -c '\timing on' -f - <<<'TABLE counter_total \watch 0.05' >"$output_directory/unrelated-view.log" 2>&1 &
reader_pid=$!
sleep "${KILL_SECONDS:-20}"
if [ "$(query_cluster -c "SELECT count(*) FROM lockstep.unavailable_tables WHERE is_partial")" = 0 ]; then
  echo "no snapshot is being copied after KILL_SECONDS=${KILL_SECONDS:-20}" >&2
  exit 1
fi
log_phase "killing $source_gateway"
kill -KILL "$source_pid"
kill_millis=$(get_millis)

wait_for_source "state IN ('lagging', 'running')"
loaded_millis=$(get_millis)
loaded_count=$(query_cluster -c "TABLE transfer_count")
log_phase "the snapshot is visible"
wait_for_source "lag_ms < 2000"
catch_up_rate=$((($(query_cluster -c "TABLE transfer_count") - loaded_count) * 1000 / ($(get_millis) - loaded_millis)))

resnapshot_millis=null
if [ -n "${RESNAPSHOT:-}" ]; then
  log_phase "taking a second snapshot"
  request_millis=$(get_millis)
  query_cluster -c "ALTER SOURCE bank RESNAPSHOT"
  wait_for_source "state = 'snapshotting'"
  wait_for_source "state IN ('lagging', 'running')"
  resnapshot_millis=$(($(get_millis) - request_millis))
  wait_for_source "lag_ms < 2000"
fi
kill "$traffic_pid"
kill "$reader_pid"

log_phase "streaming for $stream_seconds s"
first_count=$(query_cluster -c "TABLE transfer_count")
stream_millis=$(get_millis)
pgbench "${pgbench_options[@]}" --time "$stream_seconds" >"$output_directory/pgbench.log"
wait_for_source "heartbeat_timestamp - lag_ms > $(get_millis)"
stream_rate=$((($(query_cluster -c "TABLE transfer_count") - first_count) * 1000 / ($(get_millis) - stream_millis)))

log_phase "comparing the mirror with its upstream"
for checksum in "sum(balance * (account_id % 9973)) FROM accounts" "sum(amount * (account_id % 9973)) FROM postings"; do
  diff <(query_upstream -c "SELECT count(*), $checksum") <(query_cluster -c "SELECT count(*), $checksum")
done
poll_count=$(grep -cxF "$expected_totals" "$output_directory/sink.log")
wrong_poll_count=$(grep -cvxF "$expected_totals" "$output_directory/sink.log" || true)
read -r read_p99_millis read_max_millis < <(awk '/^Time/ {print $2}' "$output_directory/unrelated-view.log" | sort -n |
  awk '{times[NR] = $1} END {print times[int(NR * 0.99)], times[NR]}')
printf '{"accounts":%s,"load_ms":%s,"load_after_kill_ms":%s,"resnapshot_ms":%s,' \
  "$account_count" $((loaded_millis - start_millis)) $((loaded_millis - kill_millis)) "$resnapshot_millis"
printf '"unrelated_read_p99_ms":%s,"unrelated_read_max_ms":%s,"catch_up_transactions_per_second":%s,' \
  "$read_p99_millis" "$read_max_millis" "$catch_up_rate"
printf '"upstream_transactions_per_second":%s,"transactions_per_second":%s,"sink_polls":%s,"wrong_sink_polls":%s}\n' \
  "$(awk '/^tps/ {print int($3)}' "$output_directory/pgbench.log")" "$stream_rate" "$poll_count" "$wrong_poll_count"
[ "$wrong_poll_count" = 0 ]
