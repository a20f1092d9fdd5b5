# W408: a feed that resumed with other pools during a view's error lost or repeated changes

**Found by** independent model-run tests of pools and of recorded histories.

**Cause.** A cursor within an error did not say how far the view had been delivered. The gateway took the last good timestamp among those of the *new* feed's pools.

**Fix.** The cursor of a feed over several pools has that timestamp for each view in error. Without one, it is the last good timestamp of the view's own pool. The new feed
continues from it if all its pools have computed it, and is refused otherwise. The merged timeline, which only served the guess, is deleted.

A hash of the pool set would be shorter, but refuses the usual case: resuming without a view that was dropped. No cursor without an addition can serve both the same and fewer pools.

**Cost.** Client protocol 5. Within an error, feeds of different pools have different cursors for one timestamp, so a checker may compare only `TIMESTAMP-LINEAGE`.
A cursor that 0.2.0 issued within an error has no such timestamp, and is right only with the same views.

**Tests.** `PoolFeedTest`, with a seeded series of errors, paused pools and resumes with random views.
