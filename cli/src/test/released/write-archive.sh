#!/usr/bin/env bash
# Writes an archive that ReleasedDataIT opens: the data directory of a killed cluster of a release, the directories of its
# PostgreSQL and Kafka servers, and what that cluster answered last. Run it as root: for build 2bbc5462 with
# FEED_OPTIONS='&fingerprints=true', and from 0.2.0 on with PRODUCER_EPOCHS=true.
set -euo pipefail
if [ $# -ne 3 ]; then
  echo "usage: $0 RELEASE_LAUNCHER KAFKA_CLASSPATH OUTPUT_FILE" >&2
  exit 2
fi
lockstep=$1
script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
kafka_java=("$JAVA_HOME/bin/java" -Xmx512m -cp "$2")
output_file=$(readlink -f "$3")
cd "$(mktemp -d)"
chmod 755 .

run_postgres() { runuser -u postgres -- "/usr/lib/postgresql/15/bin/$1" --pgdata=postgres "${@:2}" >/dev/null; }
query_upstream() { psql -qAt -v ON_ERROR_STOP=1 postgresql://postgres@127.0.0.1:9432/postgres -c "$1"; }
query_cluster() { psql -qAt -v ON_ERROR_STOP=1 -P null=null "$sql_url" "$@"; }
get_status() { "$lockstep" cluster status --data-directory cluster --json | jq -r "$1"; }
submit_increment() {
  local epoch=""
  [ -z "${PRODUCER_EPOCHS:-}" ] || epoch=$(curl -fsS "$http_url/v1/producers/teller/epochs" \
    -H 'Content-Type: application/json' -d "{\"first_sequence\":$1}" | jq -r .producer_epoch)
  curl -fsS "$http_url/v1/transactions?producer=teller&sequence=$1${epoch:+&producer_epoch=$epoch}" \
    -H 'Content-Type: application/json' \
    -d '{"changes":[{"op":"update","table":"counters","key":{"name":"produced"},"add":{"value":1}}]}'
}
send_record() {
  "${kafka_java[@]}" Send.java "{\"changes\":[{\"op\":\"insert\",\"table\":\"streamed\",\"row\":{\"id\":$1}}]}"
}

install -d -o postgres -m 700 postgres
run_postgres initdb --auth=trust --locale=C --encoding=UTF8 --wal-segsize=1
printf '%s\n' "port = 9432" "listen_addresses = '127.0.0.1'" "unix_socket_directories = ''" "wal_level = logical" \
  "fsync = off" "min_wal_size = 2MB" "max_wal_size = 2MB" >>postgres/postgresql.conf
run_postgres pg_ctl --log=/dev/null start
query_upstream "CREATE TABLE mirrored (id integer PRIMARY KEY, amount numeric(12,2), label text);
  INSERT INTO mirrored SELECT n, n, 'label ' || n FROM generate_series(1, 50) n; CREATE PUBLICATION changes FOR TABLE mirrored"

mkdir kafka expected
printf '%s\n' process.roles=broker,controller node.id=1 controller.quorum.voters=1@127.0.0.1:9434 controller.listener.names=CONTROLLER \
  listeners=PLAINTEXT://127.0.0.1:9433,CONTROLLER://127.0.0.1:9434 log.dirs=kafka >kafka.properties
cat >Send.java <<'END'
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", "127.0.0.1:9433");
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>("events", arguments[0])).get();
    }
}
END
"${kafka_java[@]}" kafka.tools.StorageTool format --cluster-id=bG9ja3N0ZXAtcmVsZWFzZQ --config=kafka.properties
"${kafka_java[@]}" kafka.Kafka kafka.properties &
kafka_pid=$!
send_record 1

"$lockstep" cluster start --data-directory cluster --gateways 1 --node-option threads=2 --node-option checkpoint-interval=2s
sql_url=$(get_status '.nodes[].sql_url // empty')
http_url=$(get_status '.nodes[].http_url // empty')
"$lockstep" bench --data-directory cluster --scale 0.00005 --rate 50 --subscribers 1 --lookup-rate 1 --settlement-rows 0 \
  --warm-up 1s --duration 1s
query_cluster -f "$script_directory/checkpointed.sql"
upstream="host = '127.0.0.1', port = 9432, database = 'postgres', user = 'postgres', password = 'upstream-password'"
query_cluster -c "CREATE SOURCE mirror FROM postgres INTO mirrored WITH ($upstream, publication = 'changes');
  CREATE SOURCE stream FROM kafka INTO streamed WITH (bootstrap_servers = '127.0.0.1:9433', topic = 'events');
  CREATE SINK report FROM category_totals INTO postgres WITH ($upstream)"
submit_increment 1
# The timeout ends the feed. Releases before build 2bbc5462 have no fingerprints, so their cursor is a bare timestamp.
{ curl -sN --max-time 3 "$http_url/v1/subscribe?views=category_totals${FEED_OPTIONS:-}" || true; } >feed
grep -m 1 -oP '^id: \K.*' feed >expected/cursor
query_cluster -c "SELECT * FROM category_totals" >expected/snapshot
sleep 10
query_cluster -c "UPDATE items SET price = price + 3 WHERE id < 40; DELETE FROM items WHERE id > 290"
submit_increment 2
sleep 10

# What follows is in the log only.
"$lockstep" cluster stop --data-directory cluster
"$lockstep" cluster start --data-directory cluster --node-option checkpoint-interval=3600s
sleep 10
# Release 0.1.0 replaces the row, and later releases abort the insert. Either outcome must replay.
query_cluster -c "INSERT INTO items (id, category, name, price) VALUES (1, 'replaced', 'replaced by an insert', 9999)" || true
query_cluster -f "$script_directory/log-tail.sql"
submit_increment 3 >expected/reply
query_upstream "UPDATE mirrored SET amount = 0 WHERE id = 1"
send_record 2
until [ "$(query_cluster -c "SELECT count(*) FROM streamed, mirrored WHERE amount = 0")" = 2 ]; do sleep 1; done
mkdir expected/relations
for name in $(query_cluster -c "SELECT tablename FROM pg_tables WHERE schemaname = 'public'" -c "SELECT matviewname FROM pg_matviews") \
  active_items lockstep.missed_updates; do
  query_cluster -c "SELECT * FROM $name" >"expected/relations/$name"
done
get_status '.nodes[].pid' | xargs kill -KILL
kill "$kafka_pid"
wait "$kafka_pid" || true
run_postgres pg_ctl stop
rm -r cluster/run cluster/logs
find cluster -name 'classes-*' -delete
tar --sparse --sort=name -c cluster postgres kafka expected | xz -9 >"$output_file"
rm -r "$PWD"
