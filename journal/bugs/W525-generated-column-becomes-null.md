# W525: a column that is generated upstream becomes NULL

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** Each streamed change replaced the snapshot's value by NULL.

**Cause.** PostgreSQL does not stream the column, and an absent field gets the default.

**Fix.** `SnapshotColumns` saves which columns a snapshot had, and a change without one of them is malformed. That also stops a source at an upstream `DROP COLUMN`, until the column is dropped here. Snapshots of earlier releases saved no columns.

**Test.** `DebeziumValueTest.stopsAtAChangeWithoutAColumnOfTheSnapshot`.
