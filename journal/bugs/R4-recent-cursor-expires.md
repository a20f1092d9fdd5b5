# R4: a recent, valid cursor got cursor_expired

**Found by** independent model-run tests of the clients, of a recorded history and of the documented limits.

## A long error

**Cause.** A cursor within an error needs the view's deltas since its last good timestamp. The retention applied to that timestamp, for the feed's healthy views too.

**Fix.** Each view is checked and read from its own cursor. The gateways hold the history of a view in error, as a sink does, until its retention has passed after the error's end. Workers cannot
decide that themselves, because a group sees only its own shards' errors. A suspended view needs no earlier deltas at all.

A hold reaches back one hour, so that a forgotten error cannot fill the log nodes. A feed that reconnects in an older error now continues, with its other views, until the error ends; it then gets `cursor_expired`.
`LongErrorRetentionTest` and, for a slow feed, `FeedIsolationTest.continuesAfterFallingBehindInAnErrorWhoseFirstChangesHaveExpired` are the expected failures. An unbounded hold would turn that refusal into full disks. Merging a view's held deltas into one would bound them by the view's size, but needs a new form of
history chunk, and has not been tried. Holding only small views for longer does not bound the disks either: each stored section repeats every timestamp, even if its view has no delta.

**An attempt that failed.** Without the hour's bound, the policy retains the deltas that `LongErrorRetentionTest` asks for, but two costs grow with the error's age. A sealed minute of 50 timestamps a second without
any delta takes 66 KB in a held and a default section. And each checkpoint adds a chunk, for which the worker asks the policy about every view: those calls alone took 1.3 s for 2,880 chunks, or 8 hours, of 10,000 views, on a
loaded machine. They run on the event loop at each checkpoint, so one forgotten error would stall all views, even under a bound on the held bytes. The bound stays until held chunks can be merged.

**Cost.** Up to an hour of history for a view in error. The hold follows every error, since a cursor within a short one also needs deltas from before it. While a view is held, its older cursors may be accepted beyond the retention.

**Tests.** `LongFeedTest.countsTheRetentionOfWithheldChangesFromTheEndOfTheirError` and `keepsACursorWithinAShortErrorForTheWholeRetention`; `FeedIsolationTest.resumesInAnErrorThatIsOlderThanTheRetentionOfTheOtherViews` and
`continuesUntilTheEndOfAnErrorWhoseFirstChangesHaveExpired`.

## Another client's snapshot

Fixed by [refusing bare cursors](../cursor-lineage.md): a cursor now says whether it is resumable. The options below assumed a bare one.

A subscriber whose snapshot fell into the error lacks the view's rows. It receives the same timestamps as one that holds them, so two equal requests need different first good events. A cursor with its
fingerprint now counts as resumable, like one with `resumable=true`.

| Option | Verdict |
|---|---|
| Trust a bare cursor | A client that ignores `"resumable":false` gets a delta without its base: a wrong answer in place of a refusal. |
| Send the last good rows with the snapshot | Shows rows of a view in error, which may never have had any. |
| Refuse snapshots during an error | One view in error would keep a dashboard from all its others. |
| Record when the second client disconnects | Helps only if no such client stays, and costs a replicated write for each disconnect. |
| Begin the first good event with a new snapshot, which is right for both | A resumed feed is promised deltas only, so a client would add the rows to those that it holds. |

`FeedIsolationTest.resumesAfterAnotherClientsSnapshotInTheSameError` is the test.
