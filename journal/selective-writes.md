# The scan of a selective write

## Problem

`UPDATE accounts SET ... WHERE branch_id = 7` changed 5,000 of 10,000,000 rows and stalled all views for 2 s. The vote read all columns in hash order, with a cache miss for each row, and the commit scanned again.

## Options

| Option | Verdict |
|---|---|
| The gateway finds the keys at a snapshot and logs them | A row that starts to match before the commit is missed, so the result is no longer the serial one. |
| Shards scan between steps and track the rows that change meanwhile | The stall would no longer grow with the table. It needs a request to both replicas and state that expires, and was built later; see below. |
| Read only the predicate's columns, in storage order, with the filters' vectorized comparisons | Chosen. Both scans together take 7 to 14 ns for each row, estimated from a profile; half of that waits for memory. |

Storage order differs between replicas, and a vote that exceeds a limit depends on its batches. So the matches are sorted into the batches of the old scan, which keeps logged outcomes.

An assignment to a `numeric` makes the gateway evaluate the statement first. That read is now most of the statement's CPU time, but it runs in short pages between steps.

## Measurements

The longest write and strict read of an unrelated view, with 10,000,000 rows on two shards of a busy machine. Single runs:

| Statement | Before | After |
|---|---|---|
| That `UPDATE`, on a cold JVM | 1.09 s | 0.54 s |
| The same again | 0.65 s | 0.15 s |
| `DELETE ... WHERE branch_id = 8` | 0.57 s | 0.12 s |
| `DELETE ... WHERE balance * 2 > 199970` | 1.31 s | 0.24 s |

The last did not gain at first: any numeric arithmetic counted as unbounded, so the vote metered every row. Sums and products of declared precisions no longer do. The gateway logs that choice, so
replays are unaffected. A short constant `LIKE` pattern followed later. Other functions of text are still metered, and as slow as before.

## The prescan

The stall still grew with the table. Before a commit or a prediction, the gateway now has every replica scan in slices of 2 ms between its steps. The result is a bitmap of candidate row ids, or chunks,
to which inserts and updates of the predicate's columns add. The vote, the commit and the gateway's read evaluate only the candidates. Nothing is logged: a replica without the bitmap scans all rows and gets the same outcome.

Logging the candidates' keys would spare pools and replays the scan too, but they could not tell which rows had changed since, after a restore. A metered predicate cannot use the bitmap, because its vote counts the bytes of all rows;
the bitmap would have to maintain that sum exactly.
