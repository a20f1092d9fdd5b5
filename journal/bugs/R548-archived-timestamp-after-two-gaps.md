# R548: After two gaps without a base, `archived_timestamp` cannot be restored

**Found by** an independent model-run test of standbys and archives.

**How it shows.** The status named the start of the second gap, and `demote` reported a complete archive.

**Cause.** The status took the last gap for the first one after the newest base, and `demote` checked only that some base exists.

**Fix.** The status searches the log from the newest base, as a restore does. `demote` waits for a base after the last gap.

**Tests.** `ArchiveRetentionTest.reportsEndOfLogBeforeFirstOfTwoGapsAndRefusesDemotion`.
