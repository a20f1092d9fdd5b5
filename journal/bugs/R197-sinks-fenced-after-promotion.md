# R197: The old primary's sinks are fenced only once the new primary's have connected

**Found** before release 0.2.0, which lists it as a known issue. **Not fixed.**

**Cause.** A sink's fence is in its target, and the two clusters share only the archive.

| Option | Verdict |
|---|---|
| `promote` waits for the sinks | A failover would depend on every target, and never end without the primary's secret. |
| The old primary pauses its sinks when it meets the archive's fence | It may not reach the archive, so this is no bound. A standby that is promoted by mistake would stop production's sinks. |
| A sink delivers only archived timestamps | Sound, and what the synchronous mode does. By default an archive's outage must not stop the sinks. |

**Tests.** `StandbyIT.fencesSinkOfRunningPrimaryBeforePromotionReturns` is expected to fail.
