# The cost of the fixes in 0.3.0

Three alternating runs of 275f6512 (0.2.0) and 18786304 on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. The peak is 300,000 transactions/s. Every check held.

```
bin/lockstep bench --scale 1 --duration 60s
bin/lockstep bench --scale 1 --compute-only --threads 8 --transactions-per-timestamp 15000
```

| Figure | 0.2.0 | 18786304 |
|---|---|---|
| Cores at the peak | 10.48, 9.58, 9.08 | 9.07, 9.93, 8.84 |
| Those of the workers | 6.67, 6.50, 6.14 | 6.16, 6.68, 6.03 |
| Visible p50, ms | 71, 55, 54 | 51, 56, 52 |
| Visible p99, ms | 132, 147, 121 | 111, 132, 106 |
| Acknowledgment p99, ms | 89, 94, 79 | 70, 87, 71 |
| Compute only, million transactions/s | 1.00, 1.06, 1.02 | 1.13, 1.05, 1.25 |

The same comparison with only the earlier fixes was worse:

| Figure | 0.2.0 | eb8526e1 |
|---|---|---|
| Cores at the peak | 9.93, 8.37, 9.41 | 8.66, 9.46, 9.33 |
| Those of the workers | 6.23, 5.69, 6.37 | 5.80, 6.38, 6.29 |
| Visible p50, ms | 58, 51, 55 | 61, 58, 52 |
| Visible p99, ms | 140, 286, 157 | **1,049**, 277, 153 |
| Acknowledgment p99, ms | 87, 206, 94 | 825, 204, 100 |
| Compute only, million transactions/s | 1.10, 1.22, 1.19 | 1.08, 1.11, 1.10 |

Neither benchmark shows a cost beyond the host's noise: the compute median was 7.5% below 0.2.0's in one comparison and 11% above it in the other, with no speed work in between.
No run of any build met the p99 goal of 100 ms, and one of eb8526e1 missed the promise of 1 s. Its delay preceded the acknowledgment, as in the slow runs of both builds, which suggests the host's disk.
That is unconfirmed, and three runs cannot rule out a worse tail.

These costs are known from the changes, and are unmeasured unless a figure is given.

| Area | Cost |
|---|---|
| Writes | Concurrent DDL causes more `40001` and `unavailable`. The event loop checks each HTTP or Java segment's tables once more. An upsert from its own table is evaluated on the gateway: 13.8 s instead of 3.1 s for 3.2 million rows, in one run each on a busy machine. |
| DDL | A change of a table, grant or connector no longer shares a timestamp with input. A transaction that drops a `NOT NULL` and writes scans the table's views first. Backfills wait during a pause of the input. `DROP NOT NULL` waits for the backfills of its views' pools. A rewrite that conflicts copies its table up to five more times, and pauses all input for each copy that is expected to take under 250 ms. |
| Queries | `Parse` of a strict query takes a quorum read. Some as-of joins compare all rows of a key. Transactions and held cursors that read one snapshot each count its whole catalog. No index serves `ORDER BY ... LIMIT`, `min` or `max` under a filter that can fail, and an `OR` alternative that can fail also looks up its column's NULLs. A later sort key that can fail is evaluated for all rows: 9 s instead of under 1 s for a `regexp_replace` of 80,000 texts of 2 KB. A long constant `LIKE` pattern is evaluated after joins. TLS records of the SQL port hold 8 KiB. |
| Indexes | An `UPDATE` of a table without a primary key indexes up to 8,192 rows again for each changed chunk. |
| Pools | A lagging pool takes smaller steps. After the upgrade, each step hashes up to 130,000 cells on each shard until all tables have been read. |
| Rescaling and replacements | An open `READ ONLY` block delays a switch or a drain by up to 10 minutes, while both layouts run, and a sequencer failover by up to 10 s. A replacement counts every text of its deltas, so it gets `54000` sooner. After a merge on nearly full log disks, a worker runs up to 4 shards for each thread. |
| Workers | Large timestamps allocate more with under 512 MB of heap for each shard. Each read of a cached chunk of a table without a primary key copies it. |
| Sequencers | A leader that reaches a majority only through a follower with a hung disk resigns after 6 s instead of 0.3 s. |
| Joins and recursions | A bulk load of a join over uncached runs delays its pool instead of suspending the view. A recursion at its limit can hold twice the limit's rows for a timestamp. |
| Archives | Each written object costs one more read, so a synchronous commit two or three. In that mode a snapshot takes as long as a base, and each login, prepared statement and catalog read takes 100 to 200 ms; one test measured DDL at half of 0.2.0's rate. A standby that restarts as a whole refuses bounded reads until its next import. Each statement on a snapshot takes one more quorum read. `promote` first copies missing snapshots. |
| Cold storage | It keeps a day of deleted data, and each log node reads all manifests after a start. |
| Connectors | A Debezium source decodes every key, and opens a transaction only once each partition is read past it. Until a table's first delete, its updates need key lookups, unless `replica_identity_confirmed` is set. In single runs on a busy machine, backlogs took 1.1 to 1.8 times as long as in 0.2.0. Those of 0.2.0 wait for one `ALTER SOURCE`. A source with `atomicity = record` and several partitions reads their recent history up to three times for each connection. A Kafka sink describes its topic and lists its end offsets every second. |
| Formats | Raft files 9, catalog 6, semantics 5, binding revision 5, commit conditions 4, plan state 5, topology 7, archive objects 2, tokens 2, handshake 4, client protocol 5 |
