#!/usr/bin/env bash
# Times the HTTP interface with curl. The argument is a gateway's http_url; the tables are dropped at the end.
set -euo pipefail
url=$1
directory=$(mktemp -d)
trap 'run_sql "DROP TABLE http_accounts, http_postings CASCADE"; rm -r "$directory"' EXIT

run_sql() {
  curl -fsS -o /dev/null "$url/v1/sql" -d "{\"sql\":\"$1\"}"
}

post_file() {
  curl -fsS -o /dev/null -X POST -T "$directory/$1" "$url/v1/transactions"
}

# Prints the rate at which a command handles $2 units named $3.
measure() {
  local label=$1 count=$2 unit=$3 start_micros=${EPOCHREALTIME/./}
  "${@:4}"
  local micros=$((${EPOCHREALTIME/./} - start_micros))
  printf '%-44s %6d ms %10d %s/s\n' "$label" $((micros / 1000)) $((count * 1000000 / micros)) "$unit"
}

post_in_parallel() {
  for _ in 1 2 3 4; do post_file transfers & done
  wait
}

# Reads a snapshot, whose event ends with its id.
read_snapshot() {
  { curl -sN "$url/v1/subscribe?views=http_balances" || true; } | grep -m1 -q '^id:'
}

awk -v directory="$directory" 'function leg(id, amount) {
  return sprintf("{\"op\":\"update\",\"table\":\"http_accounts\",\"key\":{\"id\":%d},\"add\":{\"balance\":\"%.2f\"}},", id, amount) \
    sprintf("{\"op\":\"insert\",\"table\":\"http_postings\",\"row\":{\"id\":%d,\"amount\":\"%.2f\",\"booked_at\":\"2027-01-06T09:00:00.25\"}}", id, amount)
}
function transfer(amount) {
  return leg(int(rand() * 1e6), amount) "," leg(int(rand() * 1e6), -amount)
}
BEGIN {
  for (id = 0; id < 1e6; id++) printf "{\"changes\":[{\"op\":\"insert\",\"table\":\"http_accounts\",\"row\":{\"id\":%d,\"balance\":0}}]}\n", id > directory "/accounts"
  for (line = 0; line < 5e5; line++) print "{\"changes\":[" transfer(rand() * 1e3) "]}" > directory "/transfers"
  for (line = 0; line < 5e4; line++) printf "%s%s", line ? "," : "{\"changes\":[", transfer(rand() * 1e3) > directory "/settlement"
  print "]}" > directory "/settlement"
}'
run_sql "CREATE TABLE http_accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL); \
CREATE TABLE http_postings (id bigint, amount numeric(18,2), booked_at timestamp); \
CREATE MATERIALIZED VIEW http_balances AS SELECT id, balance FROM http_accounts"

measure "load, one connection" 1000000 rows post_file accounts
for _ in 1 2 3; do
  measure "transfers of 4 changes, one connection" 500000 transactions post_file transfers
  measure "transfers of 4 changes, four connections" 2000000 transactions post_in_parallel
  measure "one transaction of 200,000 changes" 200000 changes post_file settlement
  measure "snapshot of 1,000,000 rows" 1000000 rows read_snapshot
done
