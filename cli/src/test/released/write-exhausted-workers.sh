#!/usr/bin/env bash
# Writes the archive that ReleasedExhaustionIT opens, with build 275f6512: two clusters whose log exhausts the
# worker's heap at every start.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 LAUNCHER OUTPUT_FILE" >&2
  exit 2
fi
lockstep=$1
output_file=$(readlink -f "$2")
export LOCKSTEP_JAVA_OPTIONS=-Xmx256m
cd "$(mktemp -d)"

query_cluster() { psql -qAt -v ON_ERROR_STOP=1 "$(get_status '.nodes[].sql_url // empty')" "$@"; }
get_status() { "$lockstep" cluster status --data-directory "$directory" --json | jq -r "$1"; }
send_transaction() { curl -fsS --retry 30 -o /dev/null "$http_url/v1/transactions" -H 'Content-Type: application/json' --data-binary "$1"; }
wait_for_exhaustion() { timeout 120 sh -c "until grep -q OutOfMemoryError $directory/logs/worker*; do sleep 1; done"; }

start_cluster() {
  directory=$1
  "$lockstep" cluster start --data-directory "$directory" --gateways 1 --log-nodes 1 --sequencers 1 --workers 1 --node-option threads=2 --node-option checkpoint-interval=2s
  http_url=$(get_status '.nodes[].http_url // empty')
}

# Checks that a restart does not help.
stop_halted_cluster() {
  wait_for_exhaustion
  "$lockstep" cluster stop --data-directory "$directory"
  rm "$directory"/logs/*
  timeout 30 "$lockstep" cluster start --data-directory "$directory" || true
  wait_for_exhaustion
  "$lockstep" cluster stop --data-directory "$directory"
  rm -rf "$directory/run" "$directory/logs"
}

# A chunk ends wherever consecutive inserts differ in whether they omit the column.
start_cluster small-chunks
query_cluster -c "CREATE TABLE events (amount integer, at timestamptz DEFAULT now())"
query_cluster -c "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM events"
jq -cn '{changes: [range(10000) | {op: "insert", table: "events", row: ({amount: 1}, {amount: 1, at: null})}]}' >inserts.json
for _ in $(seq 100); do send_transaction @inserts.json; done
sleep 10
query_cluster -c "SET statement_timeout = '10s'" -c "TRUNCATE events" || true
stop_halted_cluster

# Each view keeps a chunk once it has had rows, and no checkpoint follows the first of these transactions.
start_cluster recursive-views
query_cluster -c "CREATE TABLE entities (id bigint PRIMARY KEY, parent_id bigint, region integer $(printf ', c%d bigint' $(seq 200)))"
for region in $(seq 150); do
  echo "CREATE MATERIALIZED VIEW members_$region AS WITH RECURSIVE members AS (
    SELECT * FROM entities WHERE parent_id IS NULL AND region BETWEEN $region AND $region + 0.5
    UNION ALL SELECT child.* FROM members JOIN entities child ON child.parent_id = members.id) SELECT * FROM members;"
done | query_cluster
sleep 10
"$lockstep" cluster stop --data-directory "$directory"
"$lockstep" cluster start --data-directory "$directory" --node-option checkpoint-interval=3600s
for region in $(seq 150); do
  jq -cn "{changes: [range(1200) | {op: \"insert\", table: \"entities\", row: {id: ($region * 10000 + .), region: $region}}]}" >inserts.json
  send_transaction @inserts.json
  sleep 0.3
done
stop_halted_cluster

tar --sparse --sort=name -c small-chunks recursive-views | xz -9 >"$output_file"
rm -r "$PWD"
