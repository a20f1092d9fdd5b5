# R26: a Java feed without a cursor attaches to a recreated view

**Found by** an independent model-run reading of the client, and confirmed by the test below.

**How it showed.** A view had been in error since a feed's snapshot, so the feed had no cursor. The view was dropped and created again during a failover, and the feed continued with a
snapshot of the new view. If it was only dropped, the feed ended with `UNDEFINED_TABLE`. Both should end with `VIEW_DROPPED`.

**Cause.** A feed subscribes again by name, and only a cursor tied it to the earlier view.

**Fix.** The gateway sends the views' ids, and a feed without a cursor sends them back. Both are optional ends of their messages, so the protocol version stays, and an earlier client
works as before.

**What remains.** An `EventSource` that reconnects without a cursor still gets a snapshot of whatever view has the name, marked as a snapshot and with its schema. Its
event id is documented as a number, and so cannot carry the views' ids. If the view was only dropped, it gets `view_dropped`.

**Test.** `ClientCallbacksTest.endsAFeedWithoutACursorWhoseViewIsDroppedDuringAFailover`; `HttpReconnectTest`, in which the recreated view is a known bug.
