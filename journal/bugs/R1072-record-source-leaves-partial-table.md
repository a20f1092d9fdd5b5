# R1072: a source with `atomicity = record` left a dropped source's table unavailable

**Found by** an independent model-run test of the connectors. It was a rest of R408.

**How it showed.** After `DROP SOURCE` within a snapshot and `TRUNCATE`, the new source loaded a whole snapshot, but every read got `57P03`.

**Cause.** Only a source with a transaction topic took over partial tables.

**Fix.** The other kind does so at its first snapshot's first row. The table is then empty, or the operator has accepted its rows as a gap.

**Test.** `RecordGapTest.takesOverATruncatedTableThatADroppedSourceHasLeftPartial`.
