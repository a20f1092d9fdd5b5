# H579: An archive that is lost under a running cluster cannot be begun again

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** After `abandon-archive` the error was "log/000000000000 is missing" for good.

**Cause.** The write that notices the loss leaves its object in the emptied location, and the new archive took that for its log.

**Fix.** An abandonment deletes the log and bases of a location that has neither an id nor a base with its packs.

Continuing the stray segment was rejected, since its input may be in the lost archive. So was deleting it at the failed check, when the volume may be back.

**Tests.** `ArchiveBindingTest.beginsNewArchiveInEmptiedLocationOnlyOnceAbandoned`.
