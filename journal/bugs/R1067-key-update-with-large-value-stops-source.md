# R1067: an update of the primary key of a row with a large value stops a Debezium source

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** The source failed for good, since no remedy changes the record.

**Cause.** A placeholder in an insert was malformed.

**Fix.** The row is inserted with the error of [L770](L770-incremental-snapshot-omits-updated-row.md) in that cell. The old row's value is not copied, since its delete may be in another partition.

**Test.** `DebeziumValueTest.storesAnErrorForTheUnchangedValueOfAnUpdatedKey`.
