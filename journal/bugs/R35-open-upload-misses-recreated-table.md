# R35: an open upload on a paused gateway missed a recreated table

**Found by** an independent model-run test of the fixes of R22 and R31.

**How it showed.** A gateway with an open upload was paused while another dropped and created its table. A line that was sent after that `COMMIT` got `undefined_table` in 9 of 10 attempts.

**Cause.** The DDL waits only for the gateways' leases on their catalog to expire, and an upload used the cached catalog without a lease.

**Fix.** A line is bound under a catalog that was confirmed at most a lease's duration before the line arrived. Taking the lease at the start of each line was rejected: where a quorum read takes
over 100 ms, the lease is never valid, and each line would wait for a read of its own.

**Cost.** A quorum read when the last confirmation is too old for a line. If such reads take over 100 ms, one upload advances by about 512 KiB for each. An open upload fails with a retryable error after 10 s
without a leader of the sequencers, like a new request.

**Test.** `HttpProducerTest.writesATableThatIsRecreatedWhileTheUploadsGatewayIsPaused`.
