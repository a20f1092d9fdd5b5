# W521: a Debezium source of a partitioned table never gets a change

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** The table kept its snapshot, and the source was `running`.

**Cause.** Debezium snapshots the root, but by default streams under the partitions' names. No record names a partition's parent, and a source may omit other tables, so the source cannot detect it.

**Fix.** The confirmation of [W423](W423-debezium-omits-truncate.md) also names `publish_via_partition_root` and `INHERITS`. An operator who confirms wrongly still gets this result, and so does the bug's script if the option is added to it.

**Test.** `DebeziumValueTest.refusesASourceUntilDebeziumsSettingsAreConfirmed`.
