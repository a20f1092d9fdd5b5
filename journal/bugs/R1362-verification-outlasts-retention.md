# R1362: `backup --verify` succeeds without having read a base

**Found by** an independent model-run test of the operator's tools.

**How it shows.** A verification that outlasted `--archive-retention` printed nothing and exited 0, also with a corrupt pack in the newest base.

**Cause.** It verifies the bases up to the newest at its start, and skips those that the retention deletes meanwhile. Nothing checked that any was left.

**Fix.** It fails unless it has verified that newest base. Continuing with later bases was rejected, since they may keep expiring first.

**Test.** `ArchiveRetentionTest.failsVerificationWhoseBasesAreDeletedWhileItRuns`.
