# R290: some transactions after a restart of Debezium stop the source (open)

**How it shows.** Debezium restarts while its slot is behind its stored position. If its first transaction truncates a table with several partitions, exceeds 1 GiB, or lacks changes after its commit was delivered, the source stops and says so.

**Cause.** That transaction may be [renumbered](W290-debezium-renumbers-a-transaction.md), so its changes have no order among partitions, and no count from which a saved part could continue.

**Not fixed.** By reasoning, a merge by LSN would order the truncation. But it must wait for partitions that may have no change, and a replay repeats the truncation in any partition, after later rows of the others.
A mistake there deletes rows silently, whereas the stop loses none.

**Considered again.** [W1073](W1073-resumed-keyless-transaction.md) merges such a transaction's changes by their record timestamps, which would order a truncation too. But a clock that steps back between
the truncation and a later row would then delete that row silently. A merge by LSN alone does so when a first replay has brought a lost truncation, behind later rows of the original.

**Test.** `DebeziumReplayTest.appliesATruncationInTheFirstTransactionAfterARestart`, an expected failure.
