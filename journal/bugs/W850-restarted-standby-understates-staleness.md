# W850: A restarted standby with late clocks understates its staleness

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** With its archive stalled, it served rows that were 43 s old under a `max_staleness` of 20 s.

**Cause.** In W547's fix, a gateway took the moment at which it first saw a timestamp for that of its import. That is also wrong after a pause or a partition.

**Fix.** The leader reports the age of its last import with each strict read. While no leader has reported one, the staleness is unbounded.

**Cost:** a standby that restarts as a whole refuses bounded reads until its next import. Other reads continue.

**Tests.** `StalledLogReadTest.countsTimeSinceLastImportAsStalenessOfStandbyWithLateClocks`.
