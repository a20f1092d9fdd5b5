# W1560: a table that is added with a source's position lacks its earlier changes

**Found by** an independent model-run test of the fixes of the Debezium source, with Debezium 3.7.1. The fix of [R1245](R1245-position-within-replay.md) caused it.

**How it showed.** A source was created again with its `position` and one more table. That table had 1 of 21 rows, and the source was `running`.

**Cause.** The position's commit counted as applied in every topic, so the added one's changes passed as repetitions.

**Fix.** The commit item ends with a checksum of its offsets, and the statement is refused unless that matches and every topic has an offset. Without the item, those changes are a gap, as before.

**Rejected,** by reasoning. Applying the commit only to the named topics would miss an offset that the operator has added or lowered.

**Test.** `DebeziumReplayTest.refusesTheCommitOfAPositionWithAnotherTopicOrOffset`.
