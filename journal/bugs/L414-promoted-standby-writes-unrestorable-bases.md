# L414: After a switchover, new bases cannot be restored

**Found by** an independent model-run test of standbys.

**How it shows.** A standby with a stopped pool was promoted. Its bases failed with "lacks blobCount=35 of the input", while `--verify` passed.

**Cause.** A base's first segment was searched from its predecessor's, but a former standby can retain older input than the primary did.

**Fix.** Such input is stored in the base's own packs. Before it is created, a base checks that all its segments and packs exist. A restore of a base of 0.2.0 reads the earlier segments that it needs, and `--verify` does the same.

Searching from the oldest segment was rejected, since the retention may be deleting it. Refusing the base would leave the cluster without new bases and backups for up to an hour. **Cost:** `--verify` decodes each base's snapshot.

**Tests.** `ArchiveRetentionTest.storesOlderInputOfPromotedStandbyWithItsBases`.
