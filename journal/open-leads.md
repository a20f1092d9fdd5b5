# Leads that nobody has followed up

Independent model-run tests of 0.2.0 and of its fixes left these. They come from reading the code, unless marked as seen. None has a test.

## May lose data or answer wrongly

- One `ALTER TABLE` applies its actions on one column in their written order, and PostgreSQL by passes: `SET DEFAULT 3, DROP DEFAULT` leaves 3 there and none here (seen).
- A copy followed by `SET (retention)` expires a row that was inserted after the copy.
- A change stream acknowledges an insert whose `now()` default overflows or is NULL in a `NOT NULL` column, and stores an error.
- DDL between `Parse` and `Execute` of an unnamed statement leaves its parameters with their earlier types.
- Within a minute after the upgrade, an inherited `AS OF` misses a table that 0.2.0 renamed and rewrote (L882). Within 10 minutes, a replay can get `SEQUENCE_CONFLICT` for what 0.2.0 wrote with a long replaced default (W821).
- `TableChecksum` covers neither the exact sums of overflowed cells nor `lockstep.missed_updates`. A feed or sink that leaves a damaged pool before the comparison ends probably keeps the wrong rows.
- If only its progress topic loses idle records, a Kafka sink continues without a snapshot. Aborted records that refill a data topic's lost tail pass `SinkTopics.endsAtOffsets`.
- A `RESUME` or promotion whose upstream lacks a column fails the PostgreSQL source, but leaves its tables available (`InitialSnapshot.copyTables`).
- A Kafka source reads `delete.retention.ms` once for each attempt, so a value that was raised after a cleaning hides W860's gap.
- Without `allow_compaction`, W986's stale large value can remain after `ACCEPT GAP`.
- A `CREATE SNAPSHOT` that reaches a just demoted cluster succeeds as its own, without a notice (seen once). So does one that spans a promotion and a later demotion.
- The manual's `--password-file east/password` revives a password that was replaced before the standby's creation. A Java client can log in to a fenced synchronous primary.
- W926's check covers neither trailing spaces beyond a `varchar`'s length nor a numeric in `double precision`.
- A title line such as `Report; January` makes `COPY` split a comma-separated file at `;` (seen).
- A `float` of Connect's JSON reaches `double precision` by its shortest text, and an Avro one exactly (seen).

## May halt a node

- `KeylessTable.listTimeRanges` has a heap object for each chunk, and `ChunkPartCache` weighs a part at about a fifth of its heap. An `UPDATE` of 3 million one-row chunks was stopped after 6 minutes (seen).
- Each shard keeps up to 3/64 of the heap, at most 48 MB, in recycled arrays that no budget counts, so many threads can still exhaust a small heap.

## Needless refusals and stops

- A block that has inserted a row gets a false `40001` if another session adds a column and changes its default, and the block then filters by it.
- A Debezium source needs `replica_identity_confirmed` for an insert and delete of one key in a transaction, and for a delete with a whole old row whose key is 0, its default or without a schema.
- A lone `ALTER ... TYPE` got `40001` while other sessions used only other tables, and `REVOKE` took effect but did not return while the default pool was down (both seen).
- With two local columns, each of a Debezium source's errors suggests `local_columns` with one name. A source with `start_offsets` may report a false gap at a replay from before them.
- One blocking snapshot of Debezium was a gap twice (seen once; `SnapshotTracker.isCurrentRow`).
- An upstream crash during frequent automatic snapshots was a false gap, although slots were free (seen once; perhaps in `PostgresSource.saveDivergence`, before the marker slot exists).
- With a heap of 1 GB, up to 15 of 60 filtered feeds that began in an error were closed without a resumable cursor (seen).
- A replica with a smaller heap that lags at a replacement's adoption has the replaced views rebuilt, although its peer has computed their deltas (seen).
- After `demote`, `--standby-password` applies only from the next catalog change (seen once). A corrupt base that is the only one blocks even `promote --without-snapshots`.
- R199 was a known issue, but three attempts did not reproduce it: a view that failed only on a standby and was rebuilt there may be reported as a checksum mismatch.

## Checks that an independent review found weaker

- R421's fix delays the growth, which its two scripts require to end. Their replacement neither reads the block after the switch nor has a block that is already 70 s old; `HeldTimestampTest` has both, in simulation.
- H67's test no longer requires the growth to finish after the first shortfall of space that is reported.
- `RandomQueryTest` lets one ad hoc top-k query succeed where PostgreSQL fails on a row beyond the limit.

## Fixes that no independent test has run

L407, L524, L577, L772, L882, W424, W428 to W430, W432, W528, W530, W596, W775, W881, W940, S404, H361, H414, H417, H895, H896, H942, R216, R281 on a primary, R578, R595, R777, R779, R885, R886 and R928, L543's empty mount point,
and the fixes of the finds from 960 on.
Nobody has tested SASL, Debezium with Avro, or the Java client over TLS.
