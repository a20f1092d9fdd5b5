#!/usr/bin/env bash
# Writes the archive that RedefinedTableIT opens, with build 275f6512: a cluster whose log gives the id of a prepared
# table to a table without its primary key, and then has an insert that ends the workers at every start.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 LAUNCHER OUTPUT_FILE" >&2
  exit 2
fi
lockstep=$1
output_file=$(readlink -f "$2")
cd "$(mktemp -d)"

query_cluster() { psql -qAt -v ON_ERROR_STOP=1 "$sql_url" "$@"; }
get_status() { "$lockstep" cluster status --data-directory cluster --json | jq -r "$1"; }
create_settings="CREATE TABLE IF NOT EXISTS settings (id int PRIMARY KEY, value int)"

"$lockstep" cluster start --data-directory cluster --gateways 1 --sequencers 1 --log-nodes 1 --node-option threads=2 \
  --node-option checkpoint-interval=3600s
sql_url=$(get_status '.nodes[].sql_url // empty')
query_cluster -c "CREATE MATERIALIZED VIEW answer AS SELECT 1 AS value"

# The paused workers keep the replacement from committing before the other session has created its table.
mapfile -t worker_pids < <(get_status '.nodes[] | select(.role == "worker") | .pid')
kill -STOP "${worker_pids[@]}"
query_cluster -c "$create_settings; CREATE TABLE events (id int, value int);
  CREATE OR REPLACE MATERIALIZED VIEW answer AS SELECT 2 AS value" &
sleep 1
query_cluster -c "$create_settings" &
sleep 1
kill -CONT "${worker_pids[@]}"
wait
query_cluster -c "INSERT INTO events VALUES (1, 1), (1, 2), (2, 3)"
sleep 5
get_status '.nodes[] | select(.role == "worker") | "\(.id) \(.state)"'
"$lockstep" cluster stop --data-directory cluster
rm -rf cluster/run cluster/logs
tar --sparse --sort=name -c cluster | xz -9 >"$output_file"
rm -r "$PWD"
