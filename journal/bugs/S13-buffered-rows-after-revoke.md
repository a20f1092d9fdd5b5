# S13: cursors and feeds delivered buffered rows after REVOKE

**Found by** an independent model-run test of the clients.

**How it showed.** 2 s after `REVOKE`, `FETCH` returned 490 more rows, and a paused HTTP feed delivered 33 MB after `DROP USER`. All were from before the revocation.

**Cause.** Only the fetch of a new batch checked the grants, and a feed's failure was queued behind its events.

**Fix.** Each `FETCH` or `Execute` that continues a batch checks the access. A failure of the category `ACCESS` discards a feed's queued events, on all three ports.

That left the queue of a feed that had already ended, as by a dropped view, because a feed reports only its first failure. `RevocationMonitor` now follows each sink until its connection or cursor
closes. A `DROP` removes the view's grants too, so the monitor requires a new revocation of that user, and a dropped view's last events are still delivered.

**Cost.** A slow subscriber whose token expires gets the queued events only after it resumes. After its view is dropped, any `REVOKE` from the user discards the queue, unless the user may read all tables.
What the socket's buffers hold has been sent, and is still delivered.

**Tests.** `RevocationTest`, `ChannelFeedSinkTest` and `FeedHubTest.reportsARevocationToFeedsThatHaveAlreadyFailed`. The former expected failure used a manual feed without a hub, so it now
passes the revocation to the sink itself, and the hub's test covers the other half. Each of the three fails without that second fix.

**Checked** by an independent model-run test on real processes: after `REVOKE`, `DROP USER` or a recreated user, with and without an earlier `DROP` of the view, paused HTTP feeds delivered only what their sockets held and SQL cursors nothing; the changed `RevocationTest` and the hub's test are together as strict as the former one, although neither runs a `REVOKE` statement against an ended feed.
