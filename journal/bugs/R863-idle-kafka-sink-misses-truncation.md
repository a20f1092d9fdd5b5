# R863: an idle Kafka sink does not notice lost records

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** After an unclean leader election, consumers had 1 of 4 rows, and the sink stayed `running`.

**Cause.** A commit compared only the offsets of the partitions that it wrote.

**Fix.** `TopicMonitor` also lists the end offsets each second. One that is below the committed records makes the sink reconnect, which leads to a snapshot.

**Test.** `TopicMonitorTest`.
