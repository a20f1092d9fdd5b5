# R914: `DROP TABLE` frees nothing on log disks that other files have filled

**Found by** an independent model-run test of durability, as a lead. **Not fixed.**

**How it shows.** With no free byte on the log disks, the dropped table's runs stayed for the 3 minutes that were watched.

**Cause.** The newest checkpoint has the table, and a restore needs it to replay the log up to the drop. Only a later checkpoint releases it, which needs 8 MB. Log nodes keep that free only from their own writes.

| Option | Verdict |
|---|---|
| Release the table's blobs without a checkpoint | Loses data: the replayed writes may read that table. |
| A preallocated file that the node deletes at need | Whatever has filled the disk takes that space too. It is a new mechanism for a disk that should be the node's own. |

Expired input and history still free space, after which the checkpoint fits.

**Tests.** `FullLogDisksTest.freesADroppedTableOnDisksThatOtherFilesHaveFilled` is expected to fail.
