# R409: the Kafka sink ignores a replaced topic, and misreports an oversized row

**Found by** an independent model-run test of the Kafka connectors.

**How it showed.** A replaced topic stayed empty. An oversized row left the sink `retrying` with "another producer writes".

**Cause.** The topic's id was read only at the connection. Only the first and last result of each partition were awaited.

**Fix.** `TopicMonitor` describes the topic each second, without blocking. `SentOffsets` throws the first failure of any record.

**Test.** `KafkaSinkIT.takesASnapshotIfItsTopicIsReplaced` and `failsAtAnOversizedRowBetweenOthers`.
