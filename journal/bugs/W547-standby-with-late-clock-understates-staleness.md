# W547: A standby with a late clock understates staleness

**Found by** an independent model-run test of standbys and archives.

**How it shows.** With its clocks 5 minutes behind and the archive stalled, a standby served `max_staleness` reads without a bound.

**Cause.** A probe of a standby's own sequencers proves nothing about the primary, so only wall clocks measured the lag.

**Fix.** The staleness is at least the monotonic time since the standby's newest timestamp last changed. A lag while it does import is still measured by wall clocks, since the two clusters exchange no messages.

**Tests.** `StalledLogReadTest.countsTimeSinceLastImportAsStalenessOfStandbyWithLateClocks`.
