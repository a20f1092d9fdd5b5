# W1580: the older original of a moved key overwrites its row

**Found by** an independent model-run test of the fix of [L1562](L1562-restart-within-key-update.md), which caused it.

**How it showed.** Kafka Connect was killed within a transaction that updated one row 6,000 times, and the topic got a partition. A source that was created afterward ended with the 70th value, and was `running`.

**Cause.** The originals in the key's old partition counted as shifted changes, and were applied after the replay. The guard against moved keys knew only the additions that the source had seen.

**Fix.** That part of the fix is undone: a shifted change is applied only in a topic with one partition. Elsewhere it is a gap again.

**Test.** `DebeziumReplayTest.appliesNoOlderOriginalOfAMovedKey`.
