# H200: a rewrite fails while its table is written

**Found by** the model-run development of rewrites, which listed it as a limit.

**How it shows.** `ADD PRIMARY KEY`, or an `ALTER COLUMN ... TYPE` that converts values, gets `40001` if a row changes between its copy and its commit. Nothing is lost.

**Cause.** The copy reads a snapshot, and the commit can hold the input for only 500 ms.

**Fix, for small tables.** If all writes of a transaction result from its DDL, the client has seen nothing of the copy, so the commit discards it and applies the statements again. The rewritten tables must have kept their definitions.
If the last copy took under 250 ms, the next runs within the pause, and so cannot meet a write. The plan that the first attempt has prepared stays, because a backfill cannot advance during a pause.

That option had first been rejected, since a large table would stall all input in vain. Measuring the copy avoids that.

On a cluster with a table of 5,000 rows and an unpaced writer, 0 of 20 rewrites succeeded before, and 20 of 20 after, in 0.2 to 0.9 s. No acknowledged row was lost, and the slowest write took 0.28 s.

**Cost.** A rewrite that fails has copied its table at least twice. All input may pause for up to 500 ms in each of five repetitions.

**Still open** for a busy table whose copy takes longer. These designs were weighed from the code, and not built:

| Option | Why not |
|---|---|
| Apply the changes since the copy within the pause | The conversion may change the key, so each changed row needs a delete and an insert in a transaction that is already uploaded and checked |
| Pause for the whole copy | All writers of the cluster would wait for seconds or minutes |

A rewrite that is online at any size needs the workers to maintain the new table like a view, and producers that follow it.

**Tests.** In `TableRewriteTest`: `rewritesATableThatIsBeingWritten` and `repeatsOnlyATransactionOfDdlOnUnchangedDefinitions`; `rewritesATableThatIsWrittenDuringEveryCopy` is expected to fail.
