# W10: two blocks that updated one row both committed a stale decision

**Found by** an independent model-run test of the documented limits.

**Symptom.** Two blocks each updated an account's row, read the sum of its postings and withdrew it; both committed. An `UPDATE` that had returned
changed a row that was inserted later. A keyed `UPDATE` reported one row after its deletion had been acknowledged on another gateway.

**Cause.** The commit compared only row counts, where PostgreSQL holds a lock on each changed row. Plain updates were predicted at the gateway's
newest known timestamp.

**Fix.** Every prediction reads a strict snapshot. A transaction that has a query also sends two digests of the rows that its awaited statements
found, and the vote compares them (`RowChecks`, segment version 3):

- For a statement that a query follows, the whole row. It must also be the same at the query's snapshot, which may be older.
- For a later statement, the key and the columns that it overwrites. Increments therefore still commute.

Values alone were the first version, and miss a lock that changes nothing, such as `SET balance = balance`. So such a block also names its locked
rows, and all shards keep the timestamps of the last 8,192 locks in their checkpoints (`LockHistory`, plan state version 3). The vote must not abort
the writes of a block with DDL, so the gateway checks that block's locks, by table. An update that changes nothing and that no query follows takes no lock: it
decides nothing from what it has read, so it could have run after the other block.

Evaluating the statements again at the query's snapshot was rejected: the gateway may have discarded a large transaction's changes by then. Validating
the queries instead would abort every block that reads a busy view.

**Cost.** One quorum read for each awaited write, and a second lookup or scan if the block has run a query before. An awaited scan transfers all
columns. Blocks that read and write contended rows get `40001` and must retry.

**Test.** `RowConflictTest`, `RestoredLocksTest`.
