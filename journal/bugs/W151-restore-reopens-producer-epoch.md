# W151: a restore reopened a producer epoch that the discarded history had ended

**Found by** a review of the design, and reproduced on real processes. A transaction was refused after a backup. After the restore of that backup, a delayed copy of its request applied.

**Cause.** The end of an epoch is part of the sequencers' state, which a restore returns to the moment of the backup.

**Fix.** A new [incarnation](../incarnations.md) ends all open epochs. Retries of applied transactions still get their original replies.

**Limit.** A volume that is rolled back under the same path, machine id and inode begins no incarnation.

**Test.** `IncarnationTest`.
