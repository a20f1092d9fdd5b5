# H58: no write committed while timestamps were over 2 s apart

**Found by** an independent model-run test of a recorded history.

**How it showed.** With sequencer disks whose fsync took 1.3 s, or with `--timestamp-interval 2500ms`, timestamps advanced, but each write got `outcome_unknown`.

**Cause.** A regression of [the rule that nothing commits in a catch-up](R16-default-now-in-catch-up.md). Near the clock a step was at most 2 s, so timestamps that were further apart never reached it.

**Fix.** A step may be twice the last commit's duration or twice the interval, within 60 s. Nothing changes while both are under 1 s. Using the time since the last timestamp was rejected,
because the first step after any stall of the workers would then be up to 60 s.

**Cost.** A `--timestamp-interval` of 30 s or more, the timeout of a write, is refused.

**Tests.** `SlowTimestampsTest` and `PacerTest`.

**Check.** An independent model-run test on real processes found that writes commit with sequencer fsyncs of 1.3 s and 2.5 s, and that none of 30 writes refused in a 10-day catch-up with a killed leader was applied.
