# W406: after a replacement changed a scale, a new feed got values in the old scale

**Found by** an independent model-run test of pools and feeds: `184.0000` arrived as `18400.00`.

**Cause.** An ended subscriber with an interval stayed in its `FanOut` for up to a second. Routers and topics are found by view id and filter, so a new subscriber
joined the topic with the old columns, and kept it alive. Groups that catch up added ended subscribers too.

**Fix.** A fan-out has one definition of each view. A catalog ends the old feeds before a new one can be admitted, so it suffices that ended subscribers never join,
and leave before others do. Keying the routers by columns was rejected: the old router would still decode the new deltas with the old width.

**Test.** `FeedHubTest.encodesNewFeedWithNewColumnsWhileAnEndedOneAwaitsItsInterval`.
