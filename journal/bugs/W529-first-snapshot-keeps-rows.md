# W529: a first Debezium snapshot keeps the table's earlier rows

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A row that the upstream had deleted stayed after a new snapshot into new topics.

**Cause.** The first snapshot only added rows.

**Fix.** A first snapshot for a table with rows is a gap. Deleting them could lose the only copy, so the operator accepts them or truncates the table.

**Test.** `TransactionAssemblerTest.reportsRowsThatPrecedeTheFirstSnapshot`.
