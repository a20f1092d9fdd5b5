# L1160: aborted records hide that a sink's topic has lost its newest records

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** With a scripted broker, a partition whose last offsets had no committed record counted as complete. A sink that crashes between its first send after the loss and its reset leaves such a topic.

**Cause.** Only the end offset and later committed records were checked.

**Fix.** At each connection the sink reads each partition's last record, which must exist unless retention has deleted it. That costs a fetch for each partition.

**Test.** `TopicMonitorTest.findsALostRecordWhoseOffsetIsRefilled`.
