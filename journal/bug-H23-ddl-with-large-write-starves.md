# H23: DDL with a large write never committed while another table was written

**Found by** an independent model-run test under stress.

**Symptom.** A block with `CREATE VIEW` and a `COPY` of 500,000 rows into a keyed table got `40001` in every attempt, beside one insert every 50 ms
into an unrelated table.

**Cause.** Its writes are checked during a pause of all input, and commit only if nothing was written since. The check outlasted the pause of 500 ms,
and each attempt repeated it.

**Fix.** Each shard reports when a table last changed. In the next pause the gateway asks for that, and keeps its earlier check if the written tables
are unchanged. A longer pause would have broken the bound on other input's delay.

Concurrent writes to the same table still conflict with so slow a check, even for other keys.

**Test.** `PendingCatalogTest.keepsASlowCheckOfWritesWhoseTablesHaveNotChanged`.
