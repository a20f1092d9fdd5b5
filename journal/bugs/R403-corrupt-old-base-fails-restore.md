# R403: A corrupt old base fails the restore of a later backup

**Found by** an independent model-run test of backups.

**How it shows.** A backup succeeded, and its restore failed with the name of an earlier, corrupt base.

**Cause.** The bisections of bases and segments threw at any damaged object that they probed.

**Fix.** A damaged object counts like the next intact one, and fails only a result that needs it. The newest base is read directly. The retention keeps whatever a damaged backup may need.

**Tests.** `ArchiveRetentionTest.restoresEachBackupWhileBaseOfAnotherIsCorrupt`.
