# Leads that nobody has followed up

Independent model-run tests of 0.2.0 and of its fixes left these. They come from reading the code, unless marked as seen. None has a test.

## May lose data or answer wrongly

- Within a minute after the upgrade, an inherited `AS OF` misses a table that 0.2.0 renamed and rewrote (L882).
- A search for the first rows of an order does not read an overflowed cell in a row beyond the limit, whose filter fails in a plain scan.
- A default of `now()` that begins to fail while a Kafka source runs stores its error until the source restarts.
- After a change of the key's type, a compacted topic keeps the records of the former key, so a new source may restore deleted rows.
- The first read after the promotion of an upgraded standby once lacked the expected rows. Its reply was not recorded, and was probably the documented `57P03`.
- `--password-file` with a copy of a cluster's `password` file in another directory still overrides a replaced password (S1141).
- A Java `Instant` of exactly `Long.MAX_VALUE` microseconds is stored as `infinity` (seen).

## Needless refusals and stops

- A Debezium source needs `replica_identity_confirmed` for an insert and delete of one key in a transaction, and for a delete with a whole old row whose key is 0, its default or without a schema.
- One blocking snapshot of Debezium was a gap twice (seen once). In `SnapshotTracker.isCurrentRow`, an END record that preceded the rows, but is applied after the first gap, may count as the commit after the snapshot.
- With a heap of 1 GB, up to 15 of 60 filtered feeds that began in an error were closed without a resumable cursor (seen).
- The upgrade canceled a rebuilt view's unfinished move between pools (seen in two large runs, but not in a small one). A cursor on a dropped snapshot gets the retryable `57P03`.
- Debezium's own task ends at an update beside a large `NOT NULL` `varbit`, while the source stays `running` (seen). Apicurio's registry refused the schema of a `jsonb` column with a default (seen once).
- With a memory budget of 24 MB, some inserts of 60,000 rows took 26 to 61 s (seen).
- A merge that keeps its shards on full log disks can put all state on one of several live workers, which may be unable to hold it.
- With a parameter, a query of `lockstep.view_status` takes over 20 s while the workers are paused, since each binding samples again (seen).
- Under 7 snapshot statements a second, a restart and switchover took 123 s; `demote` probably starves (seen once).
- During a stall, `/v1/query` with a bound refuses a status query that has `now()`, or is sent beside another query. A block with `ALTER ... TYPE` and a write gets `40001` after an unrelated `CREATE TABLE` (both seen).
- An HTTP producer is refused a default that fails only if `now()` is in 1970.
- R199 was a known issue, but three attempts did not reproduce it: a view that failed only on a standby and was rebuilt there may be reported as a checksum mismatch.

## Not tested

No independent test has run the fixes of L407, L772, L882, W424, W528, W881, W964, H361, H414, H417, H895, H896, H942, H965, R216, R777, R928, R963, R988 and R990,
nor of L1101, L1160, W1021, W1022, W1161 to W1163, W1180, W1243, S1142, H1122, R1025, R1041, R1072, R1075 and R1244,
nor the later corrections of W1120 and H60, SASL and ACLs of Kafka, or a restore with Kafka connectors.
