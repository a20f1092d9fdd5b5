# W933: an added partition lets a snapshot's row overwrite a later change

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** The lead's order, a row in the new partition before earlier changes in the old one, cannot happen since [L778](L778-incremental-rows-deleted.md). A scripted source showed the
opposite one: a delayed or repeated row in the old partition was applied after its key's change in the new one.

**Cause.** A row was compared only with the changes of its own partition.

**Fix.** `AddedPartitions`: once [added partitions have moved a key](R990-added-partition-is-false-gap.md), a row is also compared with the partition that the default partitioner now gives its key. A row that is late there is a gap,
and is then omitted. Nothing says whether that partition's later changes include the key.

**A wrong guess.** One gap for each number of partitions would have omitted rows silently for good under another partitioner. A gap covers only the rows before it.

**What remained** was [W932](W932-moved-key-keeps-older-row.md).

**Test.** `DebeziumReplayTest.reportsADelayedRowWhoseKeyHasMovedToAnAddedPartition`, and the generated logs of `TransactionAssemblerTest`.
