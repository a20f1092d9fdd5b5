# Leads that nobody has followed up

Independent model-run tests of 0.2.0 and of its fixes left these. They come from reading the code, unless marked as seen. None has a test.

## May lose data or answer wrongly

- An encoding failure during `FETCH` leaves the cursor open past the failed row. No input is known that causes one.
- With `atomicity = record`, a source does not notice the row that Debezium omits at a restart within a key's update (L1564).
- A change that such a restart has shifted, and that reaches Kafka after all counted ones, is a gap only after its transaction was visible (L1562).
- A partition may be added between two restarts within one renumbered transaction (W1324).
- A correlated `count(*)` over an overflowed cell fails as a view, but answers ad hoc (seen).
- After a table's rename, the text of a view that uses `public.t.a` is invalid in PostgreSQL, which may break the restore of a dump (seen once; a plain rename did not reproduce it).

## Needless refusals and stops

- A Debezium source needs `replica_identity_confirmed` for an insert and delete of one key in a transaction, and for a delete with a whole old row whose key is 0, its default or without a schema.
- With a heap of 1 GB, up to 15 of 60 filtered feeds that began in an error were closed without a resumable cursor (seen).
- A cursor on a dropped snapshot gets the retryable `57P03`.
- Debezium's own task ends at an update beside a large `NOT NULL` `varbit`, while the source stays `running` (seen). Apicurio's registry refused the schema of a `jsonb` column with a default (seen once).
- With a memory budget of 24 MB, some inserts of 60,000 rows took 26 to 61 s (seen).
- With a parameter, a query of `lockstep.view_status` takes over 20 s while the workers are paused, since each binding samples again (seen).
- During a stall, `/v1/query` with a bound refuses a status query that has `now()`, or is sent beside another query. A block with `ALTER ... TYPE` and a write gets `40001` after an unrelated `CREATE TABLE` (both seen).
- R199 was a known issue, but three attempts did not reproduce it: a view that failed only on a standby and was rebuilt there may be reported as a checksum mismatch.
- W1561's fix may leave the tables unavailable if the interrupted table is empty in the repeated snapshot, or if retention has removed a blocking snapshot's last row. H1566's gap blames Debezium for a row that Kafka has (seen once).
- R1323 remains for another partitioner than Kafka's.
- `UPDATE` or `DELETE ... WHERE r = 11 AND b > 0` gets `22003` for a row whose `b` has overflowed and whose `r` is NULL, although `SELECT` answers (R1502; seen).
- A source's `last_error` keeps "awaits its commit" after it has caught up, and is empty while an interrupted snapshot hides the tables (both seen).
- Repeated `SET` and `DROP NOT NULL` kept an unrelated `CREATE OR REPLACE` from finishing for 5 s. A transaction with `DROP`, `SET` and `DROP NOT NULL` that then writes a NULL gets `23502` (both seen).
- Replacing a view below a join with a large fan-out took 26 s for 99,000 rows, and a growth with a killed worker was still catching up after 120 s (both seen once, on an overloaded machine).
- Six random views reported a division by zero where PostgreSQL returned rows. Nobody checked whether the documented order of evaluation explains them.
- `RESET (security_protocol, user, password)` of a Kafka connector fails, and names a `sasl_mechanism` that was never set (seen).
- After `cold-storage-age` is raised, objects return after about 4 minutes. If the option is removed before that, reads fail and a backup waits for 60 s (seen).

## Not tested

No independent test has run the fixes of L772, W424, W528, W881, W964, H361, H414, H417, H895, H896, H942, H965, R216, R777, R928, R963, R988 and R990,
nor of L1101, W1021, W1022, W1180, S1142, H1122, R1025, R1342, W1563 and R1590, nor the later corrections of H60, L407 after lost offsets, W1120 with an unhealthy pool, or Kafka with several brokers, `sasl_ssl` or PLAIN.
