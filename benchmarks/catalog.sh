#!/usr/bin/env bash
# Times catalog changes, one statement at a time, on a temporary local cluster, which it then restarts and checks.
# Usage: catalog.sh SCENARIO [COUNT]. LOCKSTEP_JAVA_OPTIONS=-Xmx1g limits every node's heap.
set -euo pipefail
home=$(cd "$(dirname "$0")/.." && pwd)
# shellcheck source=bin/find-jdk.sh
source "$home/bin/find-jdk.sh"
scenario=$1
count=${2:-10000}
round_count=10

# In a template, @ stands for the index. After the restart, check_query must return expected_result.
check_query="SELECT sum(s) FROM v$count"
case $scenario in
  family)
    template='CREATE MATERIALIZED VIEW v@ AS SELECT k, sum(v) AS s FROM t WHERE g = @ GROUP BY k;'
    expected_result=$((count + 1))
    ;;
  rows)
    template='CREATE MATERIALIZED VIEW v@ AS SELECT id, v AS s FROM t WHERE g = @;'
    expected_result=$((count + 1))
    ;;
  filters)
    template='CREATE MATERIALIZED VIEW v@ AS SELECT k, sum(v) AS s FROM t WHERE v > @ GROUP BY k;'
    expected_result=$((count + 1))
    ;;
  measures)
    template='CREATE MATERIALIZED VIEW v@ AS SELECT region, sum(v / @) AS s FROM t JOIN d USING (k) GROUP BY region;'
    expected_result=1
    ;;
  unrelated)
    template='CREATE TABLE t@ (id bigint PRIMARY KEY, k integer, v bigint) \; INSERT INTO t@ VALUES (1, 1, @);
      CREATE MATERIALIZED VIEW v@ AS SELECT k, sum(v) AS s FROM t@ GROUP BY k;'
    expected_result=$count
    ;;
  cycles)
    count=${2:-20000}
    template='CREATE MATERIALIZED VIEW v AS SELECT branch_id, count(*) FROM accounts WHERE balance > @ GROUP BY 1;
      DROP MATERIALIZED VIEW v;'
    check_query="SELECT count(*) FROM lockstep.relations WHERE kind = 'm'"
    expected_result=250
    ;;
  *)
    echo "scenario=$scenario is not one of family, rows, filters, measures, unrelated, cycles" >&2
    exit 2
    ;;
esac

directory=$(mktemp -d)
trap 'run_cluster_command stop >/dev/null; rm -r "$directory"' EXIT
trap 'tail -n 12 "$directory"/logs/*.log >&2' ERR

run_cluster_command() {
  "$home/bin/lockstep" cluster "$@" --data-directory "$directory"
}

run_sql() {
  psql "$url" -qAtX -v ON_ERROR_STOP=1 "$@"
}

# Prints the live heap, the resident memory and the disk space of each role's first node, in MB.
print_usage() {
  local role pid
  for role in sequencer log worker gateway; do
    pid=$(awk -v id="$role-0" '$1 == id { print $3 }' <<<"$status")
    printf '  %s %d/%d/%d' "$role" \
      "$("$JAVA_HOME/bin/jcmd" "$pid" GC.class_histogram | awk '$1 == "Total" { print int($3 / 1e6) }')" \
      $(($(ps -o rss= -p "$pid") / 1000)) "$(du -sm "$directory/nodes/$role-0" 2>/dev/null | cut -f1)"
  done
  echo
}

run_cluster_command start >/dev/null
status=$(run_cluster_command status)
url=$(run_cluster_command status --json | grep -o 'postgresql://[^"]*' | sed -n 1p)
run_sql -c 'CREATE TABLE t (id bigint PRIMARY KEY, g integer NOT NULL, k integer NOT NULL, v bigint NOT NULL)' \
  -c 'CREATE TABLE d (k integer PRIMARY KEY, region integer NOT NULL)' \
  -c 'INSERT INTO d SELECT i, i % 3 FROM generate_series(0, 9) i' \
  -c "INSERT INTO t SELECT i, i * $count / 1000, i % 10, i * $count / 1000 FROM generate_series(0, 999) i"
if [ "$scenario" = cycles ]; then
  run_sql -f "$home/examples/treasury/schema.sql" -f "$home/examples/treasury/views.sql"
fi

echo "count, seconds, a statement's median/p99/max ms, and each role's heap/resident/disk MB"
for round in $(seq "$round_count"); do
  last_index=$((round * count / round_count))
  for index in $(seq $(((round - 1) * count / round_count + 1)) "$last_index"); do
    echo "${template//@/$index}"
  done | run_sql -c '\timing on' -f - | awk '$1 == "Time:" { print $2 }' | sort -n >"$directory/millis"
  awk -v count="$last_index" -v seconds="$SECONDS" '{ millis[NR] = $1 } END {
    printf "%6d %5d  %d/%d/%d", count, seconds, millis[int((NR + 1) / 2)], millis[NR - int(NR / 100)], millis[NR]
  }' "$directory/millis"
  print_usage
done

run_cluster_command stop >/dev/null
SECONDS=0
run_cluster_command start >/dev/null
result=$(run_sql -c "INSERT INTO t VALUES (-1, $count, 0, $count + 1)" -c "$check_query")
echo "restarted in $SECONDS s; result=$result, expected_result=$expected_result"
[ "$result" = "$expected_result" ]
