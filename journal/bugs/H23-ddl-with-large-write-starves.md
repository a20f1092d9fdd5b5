# H23: DDL with a large write never committed while another table was written

**Found by** an independent model-run test under stress.

**Symptom.** A block with `CREATE VIEW` and a `COPY` of 500,000 rows into a keyed table got `40001` in every attempt, beside one insert every 50 ms
into an unrelated table.

**Cause.** Its writes are checked during a pause of all input, and commit only if nothing was written since. The check outlasted the pause of 500 ms,
and each attempt repeated it.

**Fix.** Each shard reports when a table last changed. In the next pause the gateway asks for that, and keeps its earlier check if the written tables
are unchanged. A longer pause would have broken the bound on other input's delay.

If a written table has changed, the gateway reads both versions of just the changed rows, whose keys the shards take from their undo logs. It keeps its check unless it has named one
of those keys, or a scanning statement selects one of those rows.

A table without a primary key has no undo log by row, but its chunks have versions. The gateway reads the chunks that were appended or replaced since its check, as they were then and as they are now.
A `DELETE` of 1.9 million rows with a `CREATE VIEW`, beside 50 inserts a second, failed on a cluster before that, and committed in 10 s after it.

**Cost.** One more read in each repeated pause.

**Still open.** A shard lists at most 32,768 keys, because it does so between two steps. A replaced chunk also has its unchanged rows, one of which the write may select. Both repeat the whole check.
Listing more keys moves the bound only to what the gateway can read in one pause. A migration's usual write, an `UPDATE` of all rows, conflicts with each concurrent change anyway. That needs writers that wait for a lock on the table,
or DDL that the workers can abort. The sequencers do not know an entry's tables, so their pause holds all input or none.

**Test.** In `PendingCatalogTest`: `keepsASlowCheckOfWritesWhoseTablesHaveNotChanged`, `keepsASlowCheckOfWritesWhileOtherKeysOfItsTableChange` and `keepsASlowCheckOfWritesWhileOtherRowsOfAKeylessTableChange`; `keepsASlowCheckOfWritesWhileManyOtherKeysChange` is an expected failure.
