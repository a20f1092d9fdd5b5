# R404: A restore that is killed after its promotion can be neither repeated nor started

**Found by** an independent model-run test of backups.

**How it shows.** The repetition failed with "does not await a restore", and `cluster start` with "holds an unfinished restore". On a live archive, any repetition without `--timestamp` chose a newer point and was refused.

**Cause.** `Restore` took only a waiting cluster for its own, and chose its timestamp without asking the cluster.

**Fix.** It succeeds if the cluster's incarnation began at the requested point, and without a timestamp it takes the one that the cluster has imported. The cluster that writes the archive is still refused.

**Tests.** `ArchiveTest.repeatsCompletedRestoreWhileArchiveGrows`.
