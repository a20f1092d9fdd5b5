# L524: a changed upstream primary key merges rows

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** After the upstream's key gained a column, one row overwrote another.

**Cause.** Only the first record key of each attempt was compared with the table's key.

**Fix.** Every record key is compared, at the cost of decoding it.

**Test.** `TransactionAssemblerTest.stopsAtAnotherKeyAfterTheFirstRecord`.
