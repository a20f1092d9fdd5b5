# W225: A backup reports success although the archive has lost objects that it needs

**Found by** an independent model-run test, which deleted objects of a running cluster's archive.

**How it shows.** After the loss of one state pack, every later `lockstep backup` prints "Backed up", and none can be restored. After the directory of a
continuous archive is emptied or unmounted, the status shows a lag of 300 ms and no error until the next base, and `archived_timestamp` advances for good.

**Cause.** A base reused its predecessor's packs by name. The archiver remembered its last base and segment, and a directory store creates missing directories.

**Fix.** A base reuses only packs that the store lists. The archiver checks at most twice a second that a base exists, and otherwise reports an error and
appends nothing, so the log retains the input. Reading each reused pack would also find corruption, but would cost as much as a full backup.

**Tests.** `ArchiveTest.copiesBlobsOfMissingPacksAgain` and `reportsUnmountedArchiveAndContinuesItWithoutGap`, which failed before.
