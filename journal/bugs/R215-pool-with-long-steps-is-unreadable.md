# R215: a pool with steps of over 10 s cannot be read

**How it showed.** One view of a pool took 15 to 40 s for each step under a price that ticked three times a second. Its worker was healthy and its open feeds
continued. But 4 of 4 strict reads failed with `unavailable`, and so did every attempt to open or resume a feed, so a subscriber that reconnected was locked out.

**Cause.** Two timeouts of 10 s assumed the default pool's bounded steps: the wait for a timestamp in `Timeline`, and the retries of a scan in `WorkerClient`,
which waits behind the step that is running.

**Options.** A longer fixed timeout would delay the error for a dead pool. One that follows the last step's duration fails during the first long step.

**Fix.** At each timeout the gateway asks the coordinator. It keeps waiting, for up to 5 minutes, if every group of the pool runs and has completed nothing that the gateway
lacks. A dead or paused pool, or a gateway that is cut off from it, still gives an error after 10 s. With steps of 24 to 38 s the reads now return after 59 to 61 s.

**Test.** `PoolsTest.awaitsStrictSnapshotAndScanDuringStepThatExceedsTheStallTimeout`.
