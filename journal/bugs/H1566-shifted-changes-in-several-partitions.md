# H1566: a restart within a key update stops a source whose topic has several partitions (open)

**Found by** an independent model-run test of the fix of [L1562](L1562-restart-within-key-update.md), with Debezium 3.7.1.

**How it shows.** The source reports a change that no record has counted, although Kafka has every change. With the attempt below, it once waited indefinitely instead. By reading, it can still wait, also after `ACCEPT GAP`.

**Cause.** The replay's numbers are 1 too low. If the partitions have lost different parts of the originals, the next number is queued behind its own original.

**A failed attempt** applied shifted changes in the order of each partition. It did not resolve that wait, and caused [W1580](W1580-shifted-original-overwrites-row.md), so it was undone.

**Not tried.** Once a shift is seen, the rest of the transaction could be applied as it was sent, as `ResumedTransaction` does. That needs another way to find its end.

**Test.** `DebeziumReplayTest.appliesShiftedChangesInSeveralPartitions`, an expected failure.
