# W835: a block's later read went below `min_timestamp`

**Found by** an independent model-run test of the clients.

**How it showed.** In the block that psycopg opens by default, a read after `SET min_timestamp` returned the rows of the block's first read.

**Cause.** Only the first read's options were used.

**Fix.** Each read with another `min_timestamp` checks the block's timestamp against it, and gets `40001` if that is lower. `max_staleness` still applies to the first read only, as strictness does:
otherwise no block could last longer than its bound.

**Test.** `MinTimestampTest.refusesABlockThatAlreadyReadsAnEarlierTimestamp`.
