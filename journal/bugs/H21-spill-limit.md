# H21: the spill limit was passed, or was not lifted

**Found by** independent model-run tests of the workers and under stress.

| Case | Cause | Fix |
|---|---|---|
| An empty cluster refused every insert after `TRUNCATE` | A row table never returned memory, and the account counted its free rows | An empty table frees its rows and indexes once no read needs their ids. The free rows of other tables count as headroom. |
| A `COPY` of 11 MB made 1,206 MB of state | Admission counted encoded bytes, and a column of NULLs encodes in nothing | Inserts into keyed tables also count their rows' width, for every kind of producer |
| A view of one row was suspended by 500 MB of temporary text | Intermediate values were freed at the end of the timestamp | The long ones that are no results are freed after each chunk |

**Options that were not taken.** Compacting a table would move row ids, which the undo log, expiry queues and joins hold. Sweeping the pool within a step is unsound, because
accumulators hold handles without references.

**Cost.** Only their own table reuses free rows, so other tables can take the spill file beyond the limit by that much. An upsert counts as a new row. A source decodes its own segments once more.

**Not fixed.** Long values that one operator passes to the next are still freed only at the end of the timestamp (`ShardTest.freesTheTextThatOneOperatorPassesToTheNext`).
Freeing them sooner needs a reference from every accumulator and buffer that may hold one. The excess of the cost above is the expected failure
`ShardTest.freesTheMemoryOfDeletedRowsForOtherTables`.

**An attempt that failed.** A `Project` or an unhashed `Combine` freed its long results after each chunk if no operator downstream keeps a text. With a budget of 16 MB and one transaction that computes 89 MB of text:

| The text is computed | Before | With the attempt |
|---|---|---|
| In a subquery below an aggregate, which the planner inlines | Right | Right |
| In a branch of `UNION ALL` | Suspended | Right |
| Below an inner or a left join | Suspended | Suspended |

Below a join, the text is a key of a hashed `Combine` and then passes an exchange, which both buffer it. The attempt was not kept: it helps one shape, and is safe only if every lookup in the pool
also protects the value that it finds, since an operator downstream can compute the same text and hold its handle. A mistake there is a wrong answer in place of a suspension.

**An attempt to return the memory of deleted rows** freed a table's last regions of 262,144 ids once they had no row and the undo log was empty. A table of 2 million rows took 99 MB:

| 90% of the rows are deleted | After 70 s, MB |
|---|---|
| The newest | 42 |
| The newest, and one row is written each second | 99 |
| The oldest, as by a retention | 99 |
| Nine of every ten | 99 |

It was not kept: it helps only an idle table that has lost its newest rows, and the expected failure, which is such a table, still failed. Any other case needs rows to move, and so their ids in undo logs, expiry queues, indexes and joins.

**Tests.** `RemovedRowsTest`, `TemporaryValuesTest`, `SpillLimitIT`.
