#!/usr/bin/env bash
# Prints the microseconds per change of each view of shapes.txt, by itself, over 20,000 and over 200,000 rows.
# Usage: benchmarks/shapes.sh [NAME_REGEX]
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
lockstep=${LOCKSTEP:-$home/bin/lockstep}
change_count=200000
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT

cat >"$work_directory/schema.sql" <<'SQL'
CREATE TABLE readings (id bigint PRIMARY KEY, sensor_id bigint NOT NULL, site_id integer NOT NULL, level bigint NOT NULL, tick bigint NOT NULL);
CREATE TABLE sites (site_id integer PRIMARY KEY, factor numeric(12,4) NOT NULL, zone integer NOT NULL);
CREATE TABLE clock (id integer PRIMARY KEY, tick bigint NOT NULL);
CREATE TABLE alarms (id bigint PRIMARY KEY, site_id integer, sensor_id bigint, tick bigint NOT NULL);
SQL

# Prints the transactions of the traffic $1, or for "load" the initial data, of a table with $2 readings.
generate_transactions() {
  awk -v traffic="$1" -v row_count="$2" -v change_count=$((change_count * 3 / 2)) '
    function pick(limit) { return int(rand() * limit) }
    function format_insert(table, row) { return sprintf("{`op`:`insert`,`table`:`%s`,`row`:{%s}}", table, row) }
    function format_update(table, key, action) { return sprintf("{`op`:`update`,`table`:`%s`,`key`:{%s},%s}", table, key, action) }
    function format_reading(id) {
      return format_insert("readings", sprintf("`id`:%d,`sensor_id`:%d,`site_id`:%d,`level`:%d,`tick`:%d",
        id, id * 7919 % (row_count / 10), id % 10, id * 2654435761 % 1000003, id))
    }
    function format_change(kind, number) {
      if (kind == "append") return format_reading(row_count + number)
      if (kind == "level") return format_update("readings", "`id`:" pick(row_count), "`add`:{`level`:" 1 + pick(98) "}")
      if (kind == "rotate" && number % 2) return sprintf("{`op`:`delete`,`table`:`readings`,`key`:{`id`:%d}}", number / 2)
      if (kind == "rotate") return format_change("append", number / 2)
      if (kind == "clock" && number % 100 == 99) return format_update("clock", "`id`:1", "`add`:{`tick`:" 49 + int(number / 100) % 2 "}")
      if (kind == "clock") return format_change("rotate", number - int(number / 100))
      if (kind == "factor" && number % 100 == 99) return format_update("sites", "`site_id`:" pick(10), "`add`:{`factor`:`0.0001`}")
      if (kind == "factor") return format_change("level", number)
      if (kind == "mixed") return format_change(number % 2 ? "alarm" : "rotate", int(number / 2))
      return format_insert("alarms", sprintf("`id`:%d,`site_id`:%d,`sensor_id`:%d,`tick`:%d", number % 100, number % 10,
        pick(row_count / 10), pick(row_count) + (traffic == "mixed") * number / 2))
    }
    BEGIN {
      srand(1)
      for (number = 0; traffic != "load" && number < change_count; number++) print "{`changes`:[" format_change(traffic, number) "]}"
      for (id = 0; traffic == "load" && id < row_count; id++) {
        if (id % 10000 == 0) printf "{`changes`:[%s", format_insert("clock", "`id`:1,`tick`:" row_count)
        if (id < 10) printf ",%s", format_insert("sites", sprintf("`site_id`:%d,`factor`:`1.0`,`zone`:%d", id, id % 3))
        printf ",%s%s", format_reading(id), id % 10000 == 9999 ? "]}\n" : ""
      }
    }' | tr '`' '"'
}

grep -E "^(${1:-\w+}) " "$home/benchmarks/shapes.txt" | while read -r name traffic query; do
  printf '%-26s' "$name"
  for row_count in 20000 200000; do
    for kind in load "$traffic"; do
      [ -f "$work_directory/$kind-$row_count" ] || generate_transactions "$kind" "$row_count" >"$work_directory/$kind-$row_count"
    done
    echo "CREATE MATERIALIZED VIEW v AS ${query//HALF_ROW_COUNT/$((row_count / 2))};" >"$work_directory/views.sql"
    report=$("$lockstep" bench --compute-only --json --schema "$work_directory/schema.sql" --views "$work_directory/views.sql" \
      --initial-data "$work_directory/load-$row_count" --transactions "$work_directory/$traffic-$row_count" --duration 2s \
      --transaction-count "$change_count" --transactions-per-timestamp 100 2>&1 </dev/null) || {
      echo "$report" >&2
      exit 1
    }
    [[ $report =~ \"transactions_per_second\":([0-9]+) ]]
    awk -v rate="${BASH_REMATCH[1]}" 'BEGIN { printf "%10.1f", 1e6 / rate }'
  done
  echo
done
