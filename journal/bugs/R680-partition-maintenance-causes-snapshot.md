# R680: the maintenance of partitions causes a snapshot (open)

**Found by** the restoration of the tests in [T404](T404-narrowed-postgresql-source-tests.md).

**How it shows.** `VACUUM FULL` of a mirrored partition, dropping an empty one, or writing one in the transaction that adds it makes the tables unavailable for a snapshot.
So does writing an attached partition in a later transaction, before the source has seen it empty: it then looks like one that was attached with rows. Its test disconnects the source, which would otherwise race with the write.

**Not fixed.** Each leaves the same catalog rows and stream as a statement that loses rows: the `TRUNCATE` of a partition, dropping one with rows, and a truncation in place after the write. PostgreSQL
streams none of those under `publish_via_partition_root`. The proofs that counted rows instead [gave wrong answers](../postgresql-source-signature.md).

**Test.** `NeedlessSnapshotTest.followsTheMaintenanceOfPartitions`, an expected failure.
