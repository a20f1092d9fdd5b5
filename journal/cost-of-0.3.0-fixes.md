# The cost of the fixes in 0.3.0

The peak and compute benchmarks have not been compared with 0.2.0 yet. These costs are known from the changes, and are unmeasured unless a figure is given.

| Area | Cost |
|---|---|
| Writes | Concurrent DDL causes more `40001` and `unavailable`. The event loop checks each HTTP or Java segment's tables once more. An upsert from its own table is evaluated on the gateway: 13.8 s instead of 3.1 s for 3.2 million rows, in one run each on a busy machine. |
| DDL | A change of a table, grant or connector no longer shares a timestamp with input. `DROP NOT NULL` waits for the backfills of its views' pools. |
| Queries | `Parse` of a strict query takes a quorum read. Some as-of joins compare all rows of a key. Transactions that read one snapshot each count its catalog. |
| Indexes | An `UPDATE` of a table without a primary key indexes up to 8,192 rows again for each changed chunk. |
| Pools | A lagging pool takes smaller steps. After the upgrade, each step hashes up to 130,000 cells on each shard until all tables have been read. |
| Joins and recursions | A bulk load of a join over uncached runs delays its pool instead of suspending the view. A recursion at its limit can hold twice the limit's rows for a timestamp. |
| Archives | Each written object costs one more read, so a synchronous commit two or three. In that mode a snapshot takes as long as a base. `promote` first copies missing snapshots. |
| Cold storage | It keeps a day of deleted data, and each log node reads all manifests after a start. |
| Connectors | A Debezium source decodes every key, and opens a transaction only once each partition is read past it. A Kafka sink describes its topic every second. |
| Formats | Raft files 9, catalog 6, semantics 5, binding revision 5, commit conditions 4, plan state 5, topology 7, archive objects 2, tokens 2, handshake 4, client protocol 5 |
