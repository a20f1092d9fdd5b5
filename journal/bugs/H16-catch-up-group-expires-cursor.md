# H16: two valid cursors that resumed together got nothing until one expired

**Found by** an independent model-run test of the clients, with two views of different retentions.

**Cause.** A group that catches up read all its views from the oldest cursor, which one view's retention refused. Each member passed its own check and joined the same group again.

**Fix.** After a refusal the group reads each view only from that view's oldest cursor on, and ends each page at the next such cursor. A second refusal then concerns a member's own view and cursor.
The same applies within one feed, whose view in error has an older cursor than the others.

**Cost.** One refused read, and one partly used page for each view. Groups without a refusal read as before.

**Tests.** `FeedIsolationTest.resumesTogetherWithACursorThatIsOlderThanItsViewsRetention` and `resumesInAnErrorThatIsOlderThanTheRetentionOfTheOtherViews`.
