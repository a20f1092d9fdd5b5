# R5: a feed was ended or disturbed by rows or subscribers that were not its own

**Found by** independent model-run tests of the clients and of views.

| Effect | Cause | Fix |
|---|---|---|
| Merged events came early when another feed's view entered an error | All feeds with one interval were flushed | Only that view's feeds are, with copies of the buffers that they shared |
| A filter failed for a row from before the cursor, or for a partial row of a view in error | The first error was recorded for all feeds with that filter | Such rows are buffered like matches, and the filter is checked for the net rows of an event. A withheld snapshot keeps them too. |
| A large timestamp ended feeds whose filters select few of its rows (a lead) | All shards' deltas were decoded at once | They are routed as soon as the next would exceed the limit. One delta above the limit still ends the view's feeds. |
| An exception in decoding or encoding ended the gateway (a lead) | Nothing contained it | It ends the feeds that need that delta or event |

**Tests.** `FeedIsolationTest.endsIntervalsEarlyOnlyForFeedsOfTheViewInError`, `ignoresAFilterErrorFromBeforeTheCursor`, `ignoresAFilterErrorForARowThatExistsOnlyWhileTheViewIsInError` and
`endsOnlyTheFeedsOfAViewWhoseDeltaIsMalformed`. `CheckingSubscriber` now accepts an early event only before an error of its own views.
