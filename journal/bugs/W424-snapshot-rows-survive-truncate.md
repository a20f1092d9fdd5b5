# W424: rows of an incremental snapshot survive a later TRUNCATE

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A source that caught up kept one partition's rows of a truncated table.

**Cause.** A truncation has no key, so nothing orders it with the snapshot rows of other partitions.

**Fix.** The source saves the commit LSN of each table's last truncation, and passes the rows whose `source.sequence` precedes it. Draining the other partitions first would miss a row that is still on its way.

**Test.** `TransactionAssemblerTest.appliesOneLogEquallyInAnyInterleaving`.
