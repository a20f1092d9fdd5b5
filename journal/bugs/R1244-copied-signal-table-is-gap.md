# R1244: a copied signal table with a local column makes an incremental snapshot a gap

**Found by** an independent model-run test of the fixes of the Debezium source.

**How it showed.** The gap blamed `read.only=true`.

**Cause.** A table of the source counted as a signal table only with exactly its three columns.

**Fix.** It may have others too.

**Test.** `DebeziumReplayTest.appliesAChunkIfTheSourceCopiesTheSignalTableIntoAWiderOne`.
