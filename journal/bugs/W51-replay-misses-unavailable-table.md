# W51: after a restart, AS OF of lockstep.unavailable_tables lacked rows

**Found by** an independent model-run test of client histories. A read as of a time after a `CREATE SOURCE` returned its row before a restart of the workers, and none after it.

**Cause and fix** are those of [H34](H34-replay-of-create-source-halts-workers.md): the replay took a catalog difference, which lacked the connector tables, for the whole catalog.

**Test.** `TableReplayTest` compares the replay of that table with its live rows.
