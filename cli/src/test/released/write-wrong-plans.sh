#!/usr/bin/env bash
# Writes the archive that ReleasedPlansIT opens, with build 5d6bf181: a cluster with wrong views, whose log ends in
# wrongly decided transactions and in a plan that has ended its workers.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 LAUNCHER OUTPUT_FILE" >&2
  exit 2
fi
lockstep=$1
script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
output_file=$(readlink -f "$2")
cd "$(mktemp -d)"

query_cluster() { psql -qAt -v ON_ERROR_STOP=1 "$sql_url" "$@"; }
get_status() { "$lockstep" cluster status --data-directory cluster --json | jq -r "$1"; }
create_pivot() {
  local sums
  sums=$(for day in $(seq 365); do echo "sum($1) FILTER (WHERE day = $day) AS day_$day"; done | paste -sd,)
  query_cluster -c "SET statement_timeout = '10s'" -c "CREATE MATERIALIZED VIEW $1_pivot AS SELECT store, $sums FROM sales GROUP BY store"
}

mkdir expected
"$lockstep" cluster start --data-directory cluster --gateways 1 --node-option threads=2 --node-option checkpoint-interval=2s
sql_url=$(get_status '.nodes[].sql_url // empty')
query_cluster -f "$script_directory/wrong-plans.sql"
create_pivot revenue
create_pivot cost
query_cluster -c "CREATE MATERIALIZED VIEW first_day AS SELECT name, day_1 FROM revenue_pivot JOIN stores USING (store)"
query_cluster -c "UPDATE payments SET amount = 1001 WHERE id = 1" -c "SHOW last_commit_timestamp" >expected/cursor
sleep 10

# What follows is in the log only.
"$lockstep" cluster stop --data-directory cluster
"$lockstep" cluster start --data-directory cluster --node-option checkpoint-interval=3600s
sleep 10
reloader_pids=()
for _ in $(seq 6); do
  psql -q "$sql_url" < <(yes "TRUNCATE accounts \; INSERT INTO accounts VALUES (1, 0), (1, 0);") 2>/dev/null &
  reloader_pids+=($!)
done
# The update overflows the row with id 50, so it commits only after the vote has skipped that row.
until [ "$(query_cluster -c "SELECT balance > 1 FROM accounts WHERE id = 2")" = t ]; do
  psql -q "$sql_url" < <(yes "UPDATE accounts SET balance = balance * 2;" | head -n 10) 2>/dev/null
done
kill "${reloader_pids[@]}"
query_cluster -c "SELECT * FROM accounts WHERE id <> 50" >expected/accounts
for name in colliding colliding_count rank_bound calendar_frame zoned zoned_constant zoned_capped; do
  echo "$name: $(query_cluster -c "TABLE $name" | sort | paste -sd' ')"
done
create_pivot tax || true
get_status '.nodes[] | select(.role == "worker") | "\(.id) \(.state)"'
"$lockstep" cluster stop --data-directory cluster
rm -rf cluster/run cluster/logs
tar --sparse --sort=name -c cluster expected | xz -9 >"$output_file"
rm -r "$PWD"
