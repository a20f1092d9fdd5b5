# H11: full log disks stopped checkpoints and expiry, and `DROP TABLE` did not help

**Found by** an independent model-run test of durability.

**Symptom.** A bulk load filled the log disks. Its checkpoint took the rest and never ended, so no input expired, also after the table was
dropped.

**Cause.** The reserve ignored the size of the next checkpoint. Its writes were retried for ever, no other checkpoint started, and its blobs
could not become garbage, since the fence waits for a checkpoint.

**Fix.** Input now leaves 256 MB plus the size of the input after the replay floor. Views can still make a checkpoint larger than that, so
an attempt whose writes get `disk_full` for 3 s is abandoned, and the coordinator releases the blobs that all groups wrote for it. The
sequencers never release a listed blob and never list a released one. The next attempt starts at the usual time, and is small once the table
is dropped.

The blobs of an attempt whose worker died, or of an earlier release, are not known. Blobs of up to 128 KB may therefore take the disk down
to 8 MB instead of 32 MB.

An independent model-run test later saw disks reach 0 bytes despite those floors. A log node counted neither the group that it was writing nor the other kinds' queues, and the free space
was up to 250 ms old. All three are subtracted now (`LogLifecycleTest.keepsItsReserveDuringConcurrentWritesOfSeveralKinds`, `FreeSpaceTest`).

**Cost.** A bulk load can fill only half of the free space until checkpoints cover it, which takes about two minutes.

**Tests.** `FullLogDisksTest` and `LogLifecycleTest.keepsSpaceForTheCheckpointOfTheInputThatNoneCovers`.
