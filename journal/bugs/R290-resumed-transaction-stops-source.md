# R290: some transactions after a restart of Debezium stop the source (open)

**How it shows.** Debezium restarts while its slot is behind its stored position. If its first transaction truncates a table with several partitions, exceeds 1 GiB, or lacks changes after its commit was delivered, the source stops and says so.

**Cause.** That transaction may be [renumbered](W290-debezium-renumbers-a-transaction.md), so its changes have no order among partitions, and no count from which a saved part could continue.

**Not fixed.** By reasoning, a merge by LSN would order the truncation. But it must wait for partitions that may have no change, and a replay repeats the truncation in any partition, after later rows of the others.
A mistake there deletes rows silently, whereas the stop loses none.

**Test.** `DebeziumReplayTest.appliesATruncationInTheFirstTransactionAfterARestart`, an expected failure.
