# R1340: a block lost its timestamp although only one replica had restarted

**Found by** an independent model-run check of client histories under faults.

**How it showed.** One replica restarted during a `READ ONLY` block, and its peer was later paused for 8 s. After 5 s a query got `57P03`, "read again at a new timestamp".

**Cause.** `ReplicaCaller` preferred the restarted replica's `timestamp_compacted` to the peer's timeout, so the read was not retried.

**Fix.** That refusal now names the silent peer, and the scan then asks once more. It thus waits for 10 s, like a read of a group in which no replica answers.
Reporting the timeout instead was rejected: with a dead peer, an `AS OF` read would wait and fail, where it is now reconstructed at once.

**Cost.** If the peer stays paused, the error comes after 10 s instead of 5.

**Test.** `RestartedReplicaReadTest`.
