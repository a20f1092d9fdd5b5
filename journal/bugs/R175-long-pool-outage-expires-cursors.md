# R175: a pool's cursors expire after a long outage (open)

**Found by** the design of [pools](../pools.md).

**Cause.** A pool that is down needs all input since its checkpoint to continue its feeds. The log keeps that for an hour, or for 10 minutes while space is low. The pool is then rebuilt from the tables, and has no deltas from its old rows.

**Not fixed, and not tried.** Without the bound, one dead pool fills the log disks and stops all writes. One delta between the old and the rebuilt rows would continue the feeds, but needs both states at once, which would be a new feature.

**Test.** `PoolOutageTest.resumesACursorAfterALongOutage`, an expected failure.
