#!/usr/bin/env bash
# Runs the treasury workload with FX ticks beside a pool that values a quarter of the accounts, and checks that view at the end.
# The pool changes its state every 30 s: idle, backfilling (60 s), revaluing, paused, and killed. So visible_p99_ms_by_30_seconds shows the
# effect of each state on the default pool. It needs psql, jq and, at scale 1, over 80 GB of disk.
#
#   [SCALE=1] benchmarks/pools.sh [BENCH_OPTIONS...]
set -euo pipefail

directory=$(mktemp -d)
valuation="SELECT a.account_id, round(a.balance * x.eur_rate, 2) AS eur FROM accounts a JOIN fx_rates x USING (currency)
  WHERE a.account_id % 64 < 16"

run_cluster_command() {
  bin/lockstep cluster "$@" --data-directory "$directory/cluster"
}

run_sql() {
  psql "$sql_url" --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"
}

trap 'jobs -p | xargs --no-run-if-empty kill; run_cluster_command stop >/dev/null; rm -r "$directory"' EXIT
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
# The default pool starts first, so it has the threads and memory of a cluster without pools.
run_cluster_command start "${cluster_options[@]}" >/dev/null
run_cluster_command start --pool risk=2 >/dev/null
sql_url=$(run_cluster_command status --json | jq -r '[.nodes[] | select(.role == "gateway")][0].sql_url')

bin/lockstep bench --data-directory "$directory/cluster" --scale "${SCALE:-1}" --fx-ticks --duration 180s --json \
  --fault pause:worker-2@120s+29s --fault pause:worker-3@120s+29s --fault kill:worker-2@150s+29s --fault kill:worker-3@150s+45s \
  "$@" 2>"$directory/progress" &
bench_id=$!
until grep --quiet measuring "$directory/progress"; do
  kill -0 "$bench_id" || { cat "$directory/progress" && exit 1; }
  sleep 0.2
done
SECONDS=0
sleep 30
run_sql "CREATE MATERIALIZED VIEW account_value WITH (pool = 'risk') AS $valuation"
echo "the backfill ended after $SECONDS s"
while ((SECONDS < 118)); do
  run_sql "SELECT lag_ms FROM lockstep.pools WHERE name = 'risk'"
  sleep 0.5
done | jq --slurp --compact-output 'sort | {pool_lag_p50_ms: .[length / 2 | floor], pool_lag_max_ms: max}'
wait "$bench_id" || { tail "$directory/progress" && exit 1; }
until run_sql "SELECT * FROM account_value LIMIT 1" &>/dev/null; do
  ((SECONDS < 600))
  sleep 1
done
[[ $(run_sql "SELECT count(*), sum(eur) FROM account_value") == "$(run_sql "SELECT count(*), sum(eur) FROM ($valuation) v")" ]]
echo "account_value equals its query"
