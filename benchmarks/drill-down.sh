#!/usr/bin/env bash
# Runs 100 indexed queries/s on postings beside the treasury workload on a local cluster, and prints their latencies.
# Run it in the root of the checkout to measure. It needs pgbench, psql and jq.
#
#   [SCALE=1] [HISTORY=2m] [DURATION_SECONDS=30] benchmarks/drill-down.sh [CLUSTER_OPTIONS...]
set -euo pipefail

duration_seconds=${DURATION_SECONDS:-30}
directory=$(mktemp -d)

run_lockstep() {
  bin/lockstep "$@" --data-directory "$directory/cluster"
}

run_sql() {
  psql "$sql_url" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"
}

# With a rate, pgbench measures each latency from the scheduled start.
run_queries() {
  pgbench "$sql_url" --no-vacuum --client 32 --rate 100 --define "accounts=$account_count" \
    --file "$directory/query.sql" "$@" >/dev/null
}

trap 'run_lockstep cluster stop >/dev/null; rm -rf "$directory"' EXIT
run_lockstep cluster start "$@" >/dev/null
sql_url=$(run_lockstep cluster status --json | jq -r '[.nodes[] | select(.role == "gateway")][0].sql_url')
run_lockstep bench --scale "${SCALE:-1}" --history "${HISTORY:-2m}" --warm-up 5s --duration 10s --allow-shortfall --json
run_sql "CREATE INDEX ON postings (account_id)"
while [[ $(run_sql "EXPLAIN SELECT * FROM postings WHERE account_id = 1") == *incomplete* ]]; do
  sleep 1
done
account_count=$(run_sql "SELECT max(account_id) FROM postings")
printf '%s\n' '\set id random(1, :accounts)' 'SELECT * FROM postings WHERE account_id = :id;' >"$directory/query.sql"

run_lockstep bench --scale "${SCALE:-1}" --loaded --warm-up 15s --duration "$((duration_seconds + 5))s" --json &
load_pid=$!
run_queries --time 20
run_queries --time "$duration_seconds" --log --log-prefix "$directory/latency"
wait "$load_pid"

query="SELECT count(*), sum(amount) FROM postings WHERE account_id"
if [[ $(run_sql "$query BETWEEN 5000 AND 5100") != "$(run_sql "$query % 1000000000 BETWEEN 5000 AND 5100")" ]]; then
  echo "the index and the scan disagree" >&2
  exit 1
fi
run_sql "SELECT count(*) || ' postings' FROM postings"
run_sql "EXPLAIN SELECT * FROM postings WHERE account_id = 1" | tail -n 1
cut -d ' ' -f 3 "$directory"/latency.* | sort -n | awk '{ millis[NR] = $1 / 1000 }
  END { printf "%d queries, p50 %.1f ms, p99 %.1f ms\n", NR, millis[int(NR * 0.5)], millis[int(NR * 0.99)] }'
