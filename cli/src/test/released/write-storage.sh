#!/usr/bin/env bash
# Writes the archive that ReleasedStorageIT opens, with release 0.2.0: the directory of a killed cluster with a pool, indexes and a named
# snapshot, its continuous archive, a backup, its cold objects, and what it answered last.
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
# Usage: record_results DIRECTORY [SUFFIX]
record_results() {
  mkdir -p "expected/$1"
  for name in accounts branch_totals pooled_totals pooled_documents; do
    query_cluster -c "SELECT * FROM $name ${2:-}" | sort >"expected/$1/$name"
  done
  query_cluster -c "SELECT count(DISTINCT md5(body)), sum(id) FROM documents ${2:-}" >"expected/$1/documents"
}

mkdir archive cold
"$lockstep" cluster start --data-directory cluster --gateways 1 --log-nodes 1 --sequencers 1 --workers 1 --pool risk=1 \
  --node-option threads=1 --node-option checkpoint-interval=2s --node-option cache-limit=1MB --node-option "archive=$PWD/archive" \
  --node-option cold-storage-age=1s --node-option "cold-storage=$PWD/cold"
sql_url=$(get_status '.nodes[].sql_url // empty')
query_cluster <<'END'
CREATE TABLE accounts (id bigint PRIMARY KEY, branch integer NOT NULL, balance numeric(12,2) NOT NULL);
CREATE TABLE documents (id integer, body text);
CREATE INDEX ON accounts (branch);
CREATE INDEX ON documents (id);
CREATE MATERIALIZED VIEW branch_totals AS SELECT branch, sum(balance) AS total FROM accounts GROUP BY branch;
CREATE INDEX ON branch_totals (total);
CREATE MATERIALIZED VIEW pooled_totals WITH (pool = 'risk') AS SELECT branch, max(balance) AS highest FROM accounts GROUP BY branch;
CREATE MATERIALIZED VIEW pooled_documents WITH (pool = 'risk') AS SELECT count(*), sum(length(body)) FROM documents;
INSERT INTO accounts SELECT n, n % 7, n * 1.25 FROM generate_series(1, 200) AS n;
INSERT INTO documents SELECT n, repeat(md5(n::text), 32) FROM generate_series(1, 12000) AS n;
END
until [ "$(du -sm cold | cut -f1)" -ge 6 ]; do sleep 1; done
query_cluster -c "CREATE SNAPSHOT closing"
record_results snapshot "AS OF $(query_cluster -c "SELECT timestamp FROM lockstep.snapshots")"
query_cluster -c "UPDATE accounts SET balance = balance + 3 WHERE id < 40; DELETE FROM documents WHERE id = 7"
sleep 10
record_results backup
"$lockstep" backup backup --data-directory cluster
timestamp=$(query_cluster -c "UPDATE accounts SET branch = 9 WHERE id > 190; INSERT INTO documents VALUES (0, 'last')" -c "SHOW last_commit_timestamp")
record_results last
until [ "$(get_status '.archive.archived_timestamp')" -gt $((timestamp + 2000)) ]; do sleep 1; done
get_status '.nodes[].pid' | xargs kill -KILL
sleep 1
rm -r cluster/run cluster/logs
find cluster -name 'classes-*' -delete
tar --sparse --sort=name -c cluster archive backup cold expected | xz -9 --lzma2=preset=9,dict=192MiB >"$output_file"
rm -r "$PWD"
