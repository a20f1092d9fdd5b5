# W1021: a Java feed without a cursor filtered by the column that took its filter's name

**Found by** an independent model-run test of the clients. It was a rest of [W940](W940-java-feed-takes-snapshot-of-other-view.md), and 0.2.0 has it too.

**How it showed.** A feed began while its view was in error, and two columns swapped names during a failover. It got the rows for the other column.

**Cause.** Without a cursor the gateway does not know since when the feed has run, and the client replaced its schemas at each connection.

**Fix.** The client compares them, by the gateway's own rule for a running feed, and ends with `CURSOR_EXPIRED`.

**Test.** `ClientCallbacksTest.endsAFeedWithoutACursorWhoseColumnIsRenamedDuringAFailover`.
