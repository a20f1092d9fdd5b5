# R281: Named snapshots take the disks' reserve, and stop all writes

**Found by** a model-run review, and shown by an independent model-run audit.

**How it shows.** With 440 MB free, five snapshots were accepted, and every write then got `disk_full`.

**Cause.** Snapshots were written as checkpoints, which may use the reserve because they free input. Snapshots free none.

**Fix.** Snapshots and views' bases have their own `BlobKind`, which a log node refuses 64 MB before input.

**Tests.** `LogNodeTest.refusesSnapshotsBeforeInput`.
