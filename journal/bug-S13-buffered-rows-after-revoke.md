# S13: cursors and feeds delivered buffered rows after REVOKE

**Found by** an independent model-run test of the clients.

**How it showed.** 2 s after `REVOKE`, `FETCH` returned 490 more rows, and a paused HTTP feed delivered 33 MB after `DROP USER`. All were from before the revocation.

**Cause.** Only the fetch of a new batch checked the grants, and a feed's failure was queued behind its events.

**Fix.** Each `FETCH` or `Execute` that continues a batch checks the access. A failure of the category `ACCESS` discards a feed's queued events, on all three ports.

**Cost.** A slow subscriber whose token expires gets the queued events only after it resumes. What the socket's buffers hold is still delivered, and so is the queue of a feed that another failure had already ended.

**Tests.** `RevocationTest` and `ChannelFeedSinkTest`.

**Still open.** The expected failure of a feed that had already ended is `RevocationTest.refusesTheBufferedEventsOfAFeedThatHasAlreadyFailed`.
