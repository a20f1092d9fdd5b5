# R26: a Java feed without a cursor attaches to a recreated view

**Found by** an independent model-run reading of the client, and confirmed by the test below.

**How it showed.** A view had been in error since a feed's snapshot, so the feed had no cursor. The view was dropped and created again during a failover, and the feed continued with a
snapshot of the new view. If it was only dropped, the feed ended with `UNDEFINED_TABLE`. Both should end with `VIEW_DROPPED`.

**Cause.** A feed subscribes again by name, and only a cursor tied it to the earlier view.

**Fix.** The gateway sends the views' ids, and a feed without a cursor sends them back. Both are optional ends of their messages, so the protocol version stays, and an earlier client
works as before.

An `EventSource` cannot send the views' ids, because its event id is documented as a number. But that number is the timestamp of its last event, so the gateway answers `view_dropped`
if a view was not active then. A rebuild also makes a view inactive at earlier timestamps. One that was in error there is recognized by its id in that timestamp's errors, and gets its snapshot.

A later model-run reading found that an id with a fingerprint, as the error event for an expired cursor sends it, skipped this check. Its timestamp is now read too
(`HttpReconnectTest.endsAFeedWhoseExpiredCursorHasAFingerprintAndWhoseViewIsRecreated`).

**Cost.** A history read for an old id. A healthy view that is rebuilt meanwhile ends such a feed, as it ends those with a cursor. An id beyond the retained history starts a new feed.

**Tests.** `ClientCallbacksTest.endsAFeedWithoutACursorWhoseViewLosesItsNameDuringAFailover`; `HttpReconnectTest.endsAFeedWithoutACursorWhoseViewIsRecreated` and
`sendsASnapshotToAFeedWithoutACursorWhoseViewIsRebuilt`.
