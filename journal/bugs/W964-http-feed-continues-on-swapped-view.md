# W964: an `EventSource` continued on the view that took its name

**Found by** an independent model-run test of [W940](W940-java-feed-takes-snapshot-of-other-view.md)'s fix.

**Cause.** A feed that began in an error may continue on a view that was in error then and has been rebuilt. That exception also covered a view in error that had had another name.

**Fix.** Before it had its name, a view is neither active nor in error for a feed.

**Test.** `HttpReconnectTest.endsAFeedWithoutACursorWhoseNameAnotherViewInErrorHasTaken`.
