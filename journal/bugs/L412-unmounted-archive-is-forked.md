# L412: An unmounted archive is forked, and a synchronous primary acknowledges into the mount point

**Found by** independent model-run tests of backups and of standbys.

**How it shows.** After a restart or 30 s of errors, a log node began a second archive in the empty mount point and reported it as healthy. After the remount, the restore failed at a missing segment. A synchronous primary lost 8 of 72 acknowledged rows.

**Cause.** The check of W225 rested on one process's memory, and ran before a write, every 500 ms.

**Fix.** A continuous archive has a random id, in `head/identity` and in the sequencers' `ArchiveBinding`. `ChecksummedStore` reads it after every write, and the archive before deletions. `ArchiveBinder` alone decides whether a location may be bound,
and `--abandon-archive` is the one way to give an archive up. A cluster of 0.2.0 is recognized by its archive's lease, and adopts only a location that has a log. The search for a base's segments steps over an earlier hole, so a forked archive becomes restorable again from its next complete base.

Checking the predecessor segment instead of an id would not cover packs and bases. **Cost:** one read for each written object, which is two or three for a synchronous commit. Archive format 2.

**Tests.** `ArchiveBindingTest`, whose `revealsOnlyRestorableTimestamps` unmounts and restarts at random.
