# H62: queries hung while quorum reads were slow

**Found by** an independent model-run test of a recorded history.

**How it showed.** While each fsync of the sequencers took 1.3 s, strict queries got neither rows nor an error.

**Cause.** A regression of S3's fix. Each fetch waited until the catalog's last confirmation was at most 5 s old. A confirmation dates from the start of its quorum read, so slow ones were always too old on arrival.

**Fix.** The 5 s count back from the start of the fetch. A fetch that begins over 5 s after a revocation still sees it.

**Test.** `GatewayPartitionTest.authorizesAReadAlthoughEachConfirmationIsSlowerThanTheCatalogsMaxAge`.

**Check.** An independent model-run test on real processes found that strict queries return current rows or a retryable error with sequencer fsyncs of 1.3 s and 2.5 s, after up to 53 s, but that feeds stop ([H66](H66-slow-quorum-reads-close-feeds.md)).
