# W940: a Java feed without a cursor continued on the view that took its name

**Found by** reading the code, in an independent model-run test of the clients.

**How it showed.** A feed that starts while its view is in error has no cursor. If the view was renamed during a failover and another took its name, the feed got that one's snapshot.

**Cause.** The gateway checked only that the feed's view ids still existed, and then bound the names.

**Fix.** `FeedViews.getNamedView` checks that each id has its name, for this case and for running feeds.

**Test.** `ClientCallbacksTest.endsAFeedWithoutACursorWhoseViewLosesItsNameDuringAFailover`.
