# H48: a shorter `history_retention` did not end a stall on full log disks

**Found by** an independent model-run test of storage. It is a remainder of [H35](H35-feed-history-fills-log-disks.md).

**How it showed.** History with a retention of one day filled the log disks and the workers' buffers. The `ALTER` to one second committed, but no timestamp completed.

**Cause.** A replica took the retentions from the catalog of its completed timestamp, and a full buffer kept it from the `ALTER`. Its scan ahead noted only drops, only for unsaved history, and
not those of a transaction that also creates a view.

**Fix.** `PendingRetentions` has the newest retention or the drop of each view from all committed catalog versions. On full disks these decide about unsaved and saved history.
A longer retention applies from its commit in all cases, because the stall counts against the retention. Every replica scans ahead when the coordinator searches for garbage, since the replica
that refers to the saved history may be in another group than the full one.

The tester's leads were real, and have the same fix: a drop of a view with saved history, a drop beside a `CREATE`, and a longer retention. So was another: a feed that was behind could get
`cursor_expired` instead of `view_dropped`, if the workers discarded the history before its gateway had the new catalog. The gateway now fetches the catalog before it ends a running feed that way.

**Cost.** A worker decodes a changed view's definition once more. History is stored for at least 65 s whatever its retention, so a stall can last that long for each buffer of history.
The saved history of a view that had the default retention stays for its 10 minutes.

**Tests.** `FullLogDisksTest.appliesACatalogChangeBehindInputForWhichTheHistoryBufferHasNoRoom`, `keepsHistoryWhoseRetentionIsLengthenedWhileItStopsTheInput` and
`freesSavedHistoryWhileThatOfOtherViewsStopsTheInput`; `FeedHubTest.reportsADropWhoseHistoryEndsBeforeItsCatalogArrives`.
