# R55: the proof of a reload deadlocked with the upstream's application

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** PostgreSQL aborted transactions that truncate and reload two mirrored tables with `40P01`.

**Cause.** R37's fix counts rows in one transaction, which kept one table's lock while it waited for the next.

**Fix.** Each query of `PartitionScanner` runs in a savepoint that is rolled back, which releases its locks and keeps the snapshot.

**Cost.** Three more round trips for each such query.

**Test.** `PartitionScannerTest`.

**Superseded.** The proof by row counts is [deleted](../postgresql-source-signature.md).
