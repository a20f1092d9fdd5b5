#!/usr/bin/env bash
# Writes the archive that ReleasedDamageIT opens, with build 275f6512: a cluster whose pool has decided transactions differently, whose
# checkpoint has a backfill within a chunk, and whose log ends in two records that halt the workers.
set -euo pipefail
if [ $# -ne 2 ]; then
  echo "usage: $0 LAUNCHER OUTPUT_FILE" >&2
  exit 2
fi
lockstep=$1
output_file=$(readlink -f "$2")
export LOCKSTEP_JAVA_OPTIONS=-Xmx256m
cd "$(mktemp -d)"

query_cluster() { psql -qAt -v ON_ERROR_STOP=1 "$sql_url" "$@"; }
get_status() { "$lockstep" cluster status --data-directory cluster --json | jq -r "$1"; }

mkdir expected
"$lockstep" cluster start --data-directory cluster --gateways 1 --pool risk=1 --node-option threads=2 --node-option checkpoint-interval=1s
sql_url=$(get_status '.nodes[].sql_url // empty')
query_cluster <<'SQL'
CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO accounts SELECT n, 0 FROM generate_series(1, 16) n;
CREATE MATERIALIZED VIEW pooled_total WITH (pool = 'risk') AS SELECT sum(balance) FROM accounts;
CREATE TABLE deposits (id integer, days integer);
INSERT INTO deposits SELECT n, n % 1000 FROM generate_series(1, 20000) n;
ALTER TABLE deposits ADD note text DEFAULT 'none';
CREATE TABLE contracts (id integer, term interval);
CREATE INDEX ON contracts (term);
SQL
slow_query="SELECT id, sign(power(1.05, days / 365.0) + power(1.04, days / 365.0) + power(1.03, days / 365.0)) FROM deposits"

# A transaction that shares its timestamp with the DROP commits only in the pool that is backfilling.
until [ "$(query_cluster -c "SELECT sum(balance) <> (TABLE pooled_total) FROM accounts")" = t ]; do
  query_cluster -c "CREATE TABLE audit (account_id integer)"
  for id in $(seq 16); do
    query_cluster < <(yes "UPDATE accounts SET balance = balance + 1 WHERE id = $id \; INSERT INTO audit VALUES ($id);") 2>/dev/null &
  done
  query_cluster -c "CREATE MATERIALIZED VIEW slow AS $slow_query" &
  sleep 0.5
  query_cluster -c "DROP TABLE audit"
  wait
  query_cluster -c "DROP MATERIALIZED VIEW slow"
done
query_cluster -c "SELECT sum(balance) FROM accounts" >expected/total
query_cluster -c "TABLE pooled_total" -c "SHOW last_read_cursor" | tail -n 1 >expected/cursor

query_cluster -c "CREATE MATERIALIZED VIEW deposit_values AS $slow_query" 2>/dev/null &
sleep 3
[ "$(query_cluster -c "SELECT state FROM lockstep.view_status WHERE name = 'deposit_values'")" = backfilling ]
"$lockstep" cluster stop --data-directory cluster
wait

# What follows is in the log only.
"$lockstep" cluster start --data-directory cluster --node-option checkpoint-interval=3600s
until query_cluster -c "SELECT count(*), count(DISTINCT id) FROM deposit_values"; do sleep 1; done
query_cluster -c "CREATE MATERIALIZED VIEW letters AS SELECT id, id || repeat('a', 8000) AS body FROM deposits WHERE id <= 1500"
for index in $(seq 8); do
  query_cluster -c "CREATE MATERIALIZED VIEW copy_$index AS SELECT id, body || $index AS body FROM letters"
done
query_cluster -c "SET statement_timeout = '30s'" \
  -c "CREATE OR REPLACE MATERIALIZED VIEW letters AS SELECT id, id || repeat('b', 8000) AS body FROM deposits WHERE id <= 1500" || true
sleep 5
curl -fsS "$(get_status '.nodes[].http_url // empty')/v1/transactions" -H 'Content-Type: application/json' \
  -d '{"changes":[{"op":"insert","table":"contracts","row":{"id":1,"term":"178956970 years 7 months 2147483647 days 24 hours"}}]}'
sleep 5
get_status '.nodes[] | select(.role == "worker") | "\(.id) \(.state)"'
grep -l OutOfMemoryError cluster/logs/*
"$lockstep" cluster stop --data-directory cluster
rm -rf cluster/run cluster/logs
tar --sparse --sort=name -c cluster expected | xz -9 >"$output_file"
rm -r "$PWD"
