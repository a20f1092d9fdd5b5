#!/usr/bin/env bash
# Pays interest on 40,000,000 x SCALE deposits, in SQL transactions of 200,000 rows, beside the treasury workload, and checks the
# balances. The deposits are a table of their own, because the load generator checks its accounts. It needs psql and jq.
#
#   [SCALE=1] [DURATION_SECONDS=120] benchmarks/interest.sh [BENCH_OPTIONS...]
set -euo pipefail

scale=${SCALE:-1}
duration_seconds=${DURATION_SECONDS:-120}
batch_count=$(jq -n "200 * $scale | ceil")
directory=$(mktemp -d)

run_cluster_command() {
  bin/lockstep cluster "$@" --data-directory "$directory/cluster"
}

run_sql() {
  psql "$sql_url" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"
}

trap 'jobs -p | xargs --no-run-if-empty kill; run_cluster_command stop >/dev/null; rm -r "$directory"' EXIT
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
run_cluster_command start "${cluster_options[@]}" >/dev/null
sql_url=$(run_cluster_command status --json | jq -r '[.nodes[] | select(.role == "gateway")][0].sql_url')
run_sql "CREATE TABLE deposits (id bigint PRIMARY KEY, branch_id integer NOT NULL, balance numeric(18,2) NOT NULL);
  CREATE MATERIALIZED VIEW deposit_totals AS SELECT branch_id, sum(balance) AS total FROM deposits GROUP BY branch_id"
for ((batch = 0; batch < batch_count; batch++)); do
  seq $((batch * 200000)) $((batch * 200000 + 199999)) | awk -v OFS=, '{print $1, $1 % 2000, 100 * ($1 % 1000)}' |
    run_sql "COPY deposits FROM STDIN (FORMAT csv)"
done

bin/lockstep bench --data-directory "$directory/cluster" --scale "$scale" --duration "${duration_seconds}s" --json "$@" \
  2>"$directory/progress" &
bench_id=$!
until grep --quiet measuring "$directory/progress"; do
  kill -0 "$bench_id"
  sleep 0.2
done
SECONDS=0
measured_count=0
for ((batch = 0; batch < batch_count; batch++)); do
  ((SECONDS >= duration_seconds)) || measured_count=$((batch + 1))
  run_sql "UPDATE deposits SET balance = round(balance * 1.0001, 2) WHERE id BETWEEN $((batch * 200000)) AND $((batch * 200000 + 199999))"
done
interest_seconds=$SECONDS
wait "$bench_id"
[[ $(run_sql "SELECT count(*) FROM deposits WHERE balance <> 100.01 * (id % 1000)") == 0 ]]
[[ $(run_sql "SELECT sum(total) = $batch_count * 200 * 499500.0 * 100.01 FROM deposit_totals") == t ]]
echo "interest on $((batch_count * 200000)) deposits took $interest_seconds s; $measured_count of $batch_count transactions began under load"
