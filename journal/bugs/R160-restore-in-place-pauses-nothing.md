# R160: a restore in place paused no source

**Found by** an independent model-run test of incarnations.

**How it showed.** A backup was copied over the stopped nodes' directories. The cluster began no incarnation, so its PostgreSQL source connected, stopped at a gap and dropped the slot.

**Cause.** The identity named the inode of an empty file that never changed. `rsync` skips such a file, and `cp` overwrites it in place.

**Fix.** `directory.identity` names its own inode and creation time, and each start replaces it. A version from before the last start matches no file, however it is restored.
One rename now also covers the whole identity; a power loss could keep it without the second, unsynced file.

**Test.** `DirectoryIdentityTest`.
