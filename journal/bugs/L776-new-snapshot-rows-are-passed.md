# L776: the fix of W520 passes new snapshot rows as repetitions

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** A blocking snapshot under writes lost all rows of a table, and a read-only incremental one 1,593 of 3,536.

**Cause.** A row whose LSN equaled its previous commit's was taken to precede the next transaction. But a transaction's first change usually has that LSN too, and so has a row after it.

**Fix.** That rule is deleted. A row is passed only if the partition's last change is not older by Debezium's `ts_us`, which a repetition keeps, and is later by that time or by its LSNs.

**Test.** `DebeziumReplayTest.appliesAnIncrementalRowAfterAChangeAtThePreviousCommitsLsn`.
