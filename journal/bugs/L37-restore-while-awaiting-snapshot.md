# L37: a restore was no gap while the source awaited a snapshot

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** After an upstream `DROP TABLE`, a base backup was restored and written to. An automatic snapshot then deleted 100 rows that only the mirror had.

**Cause.** The source drops its slot when it needs a snapshot. Only the end of the log could then show a restore, and new writes pass it.

**Fix.** The source saves the start time of the server whose history it has verified, and replaces the slot with a physical one that reserves no WAL. An automatic snapshot
is a gap if the server has another start time and lacks that slot, or the snapshot's own. The slot survives a crash, and no earlier backup has it.

`SET (publication)` skipped the verification too, since the new publication repeats other transactions. The source now verifies through the former one, which it finds by its
saved hash. If that is gone, the slot must have confirmed the last applied transaction.

| Option | Verdict |
|---|---|
| Keep the logical slot until the snapshot | A failed source would retain WAL without bound. |
| Only the start time | Every restart of the upstream would be a gap. |

**Cost.** A waiting source occupies a slot. A restart at the moment between two slots, or on a server that refuses physical slots, is a gap although nothing was lost. So is
a change to another publication if the former is gone and the slot lags. A source that was already waiting before the upgrade has only the older checks.

**Tests.** In `UpstreamFailureTest`: `stopsAfterARestoreOfADroppedTableWhoseNewLogHasPassedThePosition`, `stopsAfterARestoreThatCoincidesWithAChangeOfThePublication`
and `takesASnapshotAfterACrashWhileItAwaitsOneAndRetainsNoLog`.

[R66](R66-restart-during-slot-creation.md) and [R71](R71-renamed-publication-is-a-gap.md) have since removed most of those false gaps.
