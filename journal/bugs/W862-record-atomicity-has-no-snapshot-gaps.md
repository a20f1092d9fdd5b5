# W862: with atomicity = record, a Debezium source has no snapshot gaps

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** It served 4 of a partly deleted snapshot's 10 rows, and kept a deleted row after a second snapshot.

**Cause.** The checks of W528, W529 and L407 were part of the assembly of transactions.

**Fix.** Any Debezium source starts at offset 0. `RecordSnapshotCheck` reports one gap for each snapshot that follows rows, changes or another snapshot. It identifies a snapshot by its log position, and
compares the events' own times, so that a change in another partition may be read before the first snapshot.

**Cost.** An interrupted first snapshot that starts again is a gap, since the rows of unordered partitions cannot be replaced. So is the rest of a snapshot that a source of 0.2.0 had begun.

**Test.** `RecordGapTest`.
