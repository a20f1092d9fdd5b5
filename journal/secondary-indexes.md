# Secondary indexes

## Problem

A lookup by a column outside the key took 310 ms on 3M rows, and a join that returned four rows stored a whole table on the gateway. Only the chosen options were built; the verdicts on the others are from reading the code.

## An index only narrows a scan

Positions stay those of the scan, and the filter still runs on every candidate. So either replica continues a read, replicas build at their own pace, and readers of old timestamps can ignore indexes.
A write must also find the rows for which its predicate *fails*, or replicas would vote differently; that adds the NULL keys of unguarded conjuncts.

| Option for keyed rows | Verdict |
|---|---|
| An operator in the plan | It needs a backfill, checkpoints and versions of its own, and a second copy of each key. |
| Entries that stay for the 65 s of `AS OF` | At 600,000 updates/s that is 39M entries. |
| **One version, maintained from the undo log; a read adds the rows that changed since its timestamp** | Chosen. No writer knows of it, and it works for views in an aggregate's state. It is rebuilt after a restart. |

| Option for runs | Verdict |
|---|---|
| A Bloom filter for each part | Memory, or reads for each query, grow with the history. |
| A delta table from the value to the sequence number | No ranges, and a rescaling renumbers chunks. |
| **Sorted, tiered segments that name runs by a hash of their content** | Chosen. A rewritten run loses its entries and is indexed again, and a moved one keeps them. |

## Aggregates on the shards

Partial aggregates would change the shape of a page, which every reader of old timestamps would have to honor. Instead a group is replaced by a few weighted rows with the same count, sum, minimum and maximum.
It is a hint, so a page with too many groups is sent as it is. A sum over 3M rows now costs about what a scan without matches does (241 against 225 ms at best); the pages of 8,192 rows probably dominate.

## Wrong guesses

- One aggregate is one scan. The optimizer plans extrema and sums as separate scans, which are now merged.
- One block of each segment finds the first keys. After a rescaling that block may hold only other shards' entries.
- `CREATE INDEX` can wait for one replica. The next query exceeded 250 ms and later ones took 5, so it now waits for all that answer.

## Next steps

- Measure `postings` at the peak and aged, and what an index costs a step and a checkpoint.
- Ranges of text over runs, `LIKE` prefixes, expression indexes, and later columns over runs.
- Larger pages for reduced scans, and reductions below joins.
