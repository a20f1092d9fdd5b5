# Leads that nobody has followed up

Independent model-run tests of 0.2.0 and of its fixes left these. They come from reading the code, unless marked as seen. None has a test.

## May lose data or answer wrongly

- Debezium rounds silently after the upstream widens a numeric's scale (seen: 1.2345 became 1.23), which the PostgreSQL source refuses.
- Debezium with added partitions: an incremental row in the new one can apply before earlier changes in the old one.
- Debezium sources of 0.2.0 count as confirmed, so W425, W426 and L523 stay silent for them.
- A Java feed without a cursor checks only that its view ids exist, so after two views swap names it can take the other's snapshot.
- `string_agg` and `ARRAY(...)` lose the order of a `VALUES` that is read through `WITH` or a plain view (seen).
- An `EXTENSION` join in a pool that skips timestamps reads a table that is ahead (`TableSide`).
- W582 on a replica that lags at the adoption, or on a standby with a smaller heap.
- A `NOT NULL` added column whose default uses `now()` and evaluates to NULL stores NULL for an insert that precedes the column (`ChangeList.padRows`).
- Under an inherited `AS OF`, a table that 0.2.0 both renamed and rewrote is not recognized as the copied one's successor.
- `RandomQueryTest` fails at seed 513, also on 0.2.0 (seen). An ad hoc `LIMIT` probably skips a failing row beyond the limit.
- Two pools of a standby can share a generation (`PoolHistory`).
- Every local promotion resets the administrator's password to the cluster's `password` file.

## Needless refusals and stops

- Under `REPEATABLE READ`, `INSERT ... SELECT` from a plain view of constants gets `0A000`; 0.2.0 commits it.
- R405's fix can put a healthy view of 0.2.0 in error, by `NULL AND 1/0` in another alternative.
- Two `CREATE TABLE ... AS`, of which only the first has `AS OF`, with a `DROP TABLE` of both sources, get a `40001` that no retry ends.
- A Java replay with the same content gets `OUTCOME_UNKNOWN` after a rewrite of a column that it sets.
- `CREATE SNAPSHOT s; COMMIT; SELECT 1/0` in one simple query gets `22012` instead of `40003`.
- A new Debezium source stops at a delete under `REPLICA IDENTITY FULL`, or at an insert and delete of one key in a transaction, until `replica_identity_confirmed` (seen).
- With a heap of 1 GB, up to 15 of 60 filtered feeds that began in an error were closed without a resumable cursor (seen).
- A sequencer with a full disk starts another retry loop with each snapshot (seen). On a log disk that something else has filled, `DROP TABLE` frees nothing (seen).
- A standby that is upgraded and promoted may keep 0.2.0's continuous bases forever. A corrupt newest segment may stop the continuous archive.
- A Kafka source with an idle partition whose last record has expired may stop at a gap after a switchover.
- `cluster start --node-option certificates=...` had not returned after 3 minutes (seen). `lockstep demo` prints "Some checks failed" after SIGTERM (seen).

## Fixes that no independent test has tried

L407, L408, L417, L524, W424, W428 to W430, W432, W528, W530, S400 to S402, S404, H402, H404, H405, H412 to H415, H417, R281, R400 and R410; the comparison of pools after an upgrade;
and the fixes of the finds from 560 on, apart from R560, R563 and those of the connectors.

T404's restored tests lack the reloads of 30,000 rows and the connected `VACUUM FULL` under `FOR ALL TABLES`, and `ATTACH` with `INSERT` in one transaction. The directories that H402, H404 and H412 halt have no fixture.
