#!/usr/bin/env bash
# Runs SQL transfers between a few hot rows with pgbench on a local cluster, and checks the balances afterward.
# Run it in the root of the checkout to measure. It needs pgbench, psql and jq.
#
#   [CONNECTIONS=64] [ACCOUNTS=8] [DURATION_SECONDS=20] [KILL_ROLES="worker log"] benchmarks/transfers.sh [CLUSTER_OPTIONS...]
#
# With KILL_ROLES, one node of each role in turn is killed and restarted during the measurement.
set -euo pipefail

connection_count=${CONNECTIONS:-64}
account_count=${ACCOUNTS:-8}
duration_seconds=${DURATION_SECONDS:-20}
warm_up_seconds=${WARM_UP_SECONDS:-20}
directory=$(mktemp -d)

run_cluster_command() {
  bin/lockstep cluster "$@" --data-directory "$directory/cluster"
}

get_node_field() {
  run_cluster_command status --json | jq -r "[.nodes[] | select(.role == \"$1\")][0].$2"
}

run_sql() {
  psql "$sql_url" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"
}

# Runs the transfers for $1 seconds. pgbench counts a serialization failure as a failed transaction.
run_transfers() {
  pgbench "$sql_url" --no-vacuum --protocol prepared --client "$connection_count" --jobs 4 --time "$1" \
    --define "accounts=$account_count" --file "$directory/transfer.sql" >>"$directory/report"
}

sum_report_field() {
  awk -F': ' -v name="$1" '$1 == name { sum += $2 } END { print sum + 0 }' "$directory/report"
}

check_equal() {
  if [[ $2 != "$3" ]]; then
    echo "$1: expected $2, got $3" >&2
    exit 1
  fi
}

trap 'run_cluster_command stop >/dev/null; rm -rf "$directory"' EXIT
run_cluster_command start "$@" >/dev/null
sql_url=$(get_node_field gateway sql_url)
run_sql "CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL);
  CREATE TABLE transfers (source_id bigint NOT NULL, target_id bigint NOT NULL, amount numeric(18,2) NOT NULL);
  CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS balance FROM accounts"
run_sql "INSERT INTO accounts SELECT id, 0 FROM generate_series(1, $account_count) AS id"
cat >"$directory/transfer.sql" <<'SQL'
\set source random(1, :accounts)
\set target random(1, :accounts)
\set amount random(1, 1000)
BEGIN;
UPDATE accounts SET balance = balance - :amount WHERE id = :source;
UPDATE accounts SET balance = balance + :amount WHERE id = :target;
INSERT INTO transfers VALUES (:source, :target, :amount);
COMMIT;
SQL

run_transfers "$warm_up_seconds"
run_transfers "$duration_seconds" &
pgbench_pid=$!
for role in ${KILL_ROLES:-}; do
  kill -KILL "$(get_node_field "$role" pid)"
  run_cluster_command start >/dev/null
done
wait "$pgbench_pid"

check_equal "failed transactions" 0 "$(sum_report_field "number of failed transactions")"
check_equal "stored transfers" "$(sum_report_field "number of transactions actually processed")" \
  "$(run_sql "SELECT count(*) FROM transfers")"
check_equal "total balance" 0.00 "$(run_sql "SELECT balance FROM total")"
check_equal "accounts that differ from their transfers" "" "$(run_sql "SELECT id FROM (
    SELECT id, balance AS amount FROM accounts
    UNION ALL SELECT source_id, amount FROM transfers
    UNION ALL SELECT target_id, -amount FROM transfers) AS entries
  GROUP BY id HAVING sum(amount) <> 0")"
grep -E '^(latency average|tps) ' "$directory/report" | tail -n 2
