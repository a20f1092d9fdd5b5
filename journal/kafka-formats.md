# JSON, Avro and Debezium in the Kafka source

## The problem

The source read only Lockstep's own transactions, so every existing topic needed a converter. Debezium spreads one transaction over topics and partitions, and repeats records after a crash.

## Assembling transactions

| Option | Verdict |
|---|---|
| Buffer events by transaction id until the count matches | Memory grows with a settlement, and with the skew between partitions. |
| Merge by `total_order` | It has holes if the source reads only some of the connector's tables. |
| **Merge each table's partitions by `data_collection_order`, into the open transaction** | Chosen. The next event is always at the head of a queue, so the queues are bounded. |

Cursors commit to their queue instead of the writer, and the positions are saved with the transaction that consumes the records. All checks for gaps thus apply unchanged.

## What Debezium's source says

- The id of a PostgreSQL transaction is `XID:LSN` with each record's own LSN, so only its first part matches between an event and its END.
- Only commit LSNs are ordered. An event has the previous commit's in `source.sequence`, which tells a repeated event from one of a later transaction. Other connectors have other positions, and are refused:
  matching ids alone would apply a replay twice.
- A restart within a transaction restores its counters from the offset, unless the slot is behind it ([W290](bugs/W290-debezium-renumbers-a-transaction.md)). In case that or the sequence is wrong, an event is passed as a repetition only up to the highest LSN applied from its topic. Beyond it is a gap.
- Snapshots have no count. The end marker is in one partition, an empty table has none, and a table's only row may be marked `first`. No exact rule exists short of a later event in every partition, which an idle table never has.
  The first version waited for the markers, 2 s without a row, and the end offsets after that. A partition whose leader fails over is later than that, and the tables were then available without its rows (W205).
  The operator now confirms the delivery, from Connect's committed offset. Reading Connect's offsets topic, or the row counts of Debezium's notifications, would automate that, at the price of one more topic to configure.

## Decoding

Both formats become a Jackson tree, and share the conversions of the HTTP interface. Avro's `GenericDatumReader` has no limit on depth, and five bytes can declare a billion nulls, so the decoder walks the schema over
`BinaryDecoder`. Most of a Connect JSON record is its schema; a record that starts with the previous one's has only its payload parsed. That gain was not measured by itself.

## Wrong guesses

- Converting all Avro bytes to hexadecimal text broke `VariableScaleDecimal`, whose field was converted before its record. The unit tests passed; the real connector found it.
- Debezium drops the trailing zeros of a `numeric` without a declared scale, so only its value can be compared.
- Apicurio's in-memory database timed out on a lock when three connectors registered schemas at once, which ended their tasks. The benchmark now registers them in turn.
- The fault test once saw a sum of -2,709, three times an amount of 903. That looked like half a transaction, but the amount was a writer's 37th, next to the test's own copy and `TRUNCATE`, and far from any restart.
  The copy took no lock, and had lost an update upstream. It now locks the table, and the test checks the upstream's sum too.

## Speed

The [manual](../docs/kafka-formats.md#speed) has the times of one run. An earlier one on loopback, under more foreign load, took 2.5 and 2.2 s for plain JSON and Avro, 6.0 and 7.1 s for transactions of 2 rows, and 5.3 and 7.1 s for one transaction.
Each transaction writes about eight position rows, which was expected to dominate. Small transactions took under 20% longer than a single one, so they are not merged.
