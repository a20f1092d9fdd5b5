# H34: one AS OF read halted every worker

**Found by** an independent model-run test of client histories. After a rescaling, a read of any table as of a time shortly after the first `CREATE SOURCE` ended all workers.

**Cause.** A table's replay decoded each record's catalog difference as a whole catalog. That went unnoticed until the fix of [R6](R6-as-of-refused.md) looked up the mirrored tables in it.
The exception halted the worker, and hedging carried the read to the others. With a later source the difference lacks the connector tables, so the replay of `lockstep.unavailable_tables` missed its rows.

**Fix.** The replay applies the difference to its catalog. An unexpected exception in a replay now fails its reads with `XX000`, and not the worker; no test provokes one.

**Test.** `TableReplayTest`.
