#!/usr/bin/env bash
# Writes the archive that ReleasedViewsIT opens, with build 275f6512: a cluster whose checkpoint has wrong views.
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

mkdir expected
"$lockstep" cluster start --data-directory cluster --gateways 1 --node-option threads=2 --node-option checkpoint-interval=2s
sql_url=$("$lockstep" cluster status --data-directory cluster --json | jq -r '.nodes[].sql_url // empty')
query_cluster -f "$script_directory/wrong-views.sql"

# A column that is added during this slow backfill makes it miss and repeat rows.
query_cluster -c "CREATE MATERIALIZED VIEW deposit_values AS SELECT id, sign(power(1.05, days / 365.0)) FROM deposits" &
for index in 1 2 3; do
  sleep 0.3
  query_cluster -c "ALTER TABLE deposits ADD note_$index text"
done
wait
[ "$(query_cluster -c "SELECT count(DISTINCT id) FROM deposit_values")" != 20000 ]

query_cluster -c "UPDATE trades SET amount = 100" -c "SELECT FROM trade_count" -c "SHOW last_read_cursor" | tail -n 1 >expected/cursor
for name in converted converted_count reachable fees paired; do
  echo "$name: $(query_cluster -c "TABLE $name" | sort | paste -sd' ')"
done
sleep 10
"$lockstep" cluster stop --data-directory cluster
rm -rf cluster/run cluster/logs
tar --sparse --sort=name -c cluster expected | xz -9 >"$output_file"
rm -r "$PWD"
