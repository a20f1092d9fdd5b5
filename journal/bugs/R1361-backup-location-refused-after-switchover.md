# R1361: `lockstep backup` refuses its location after a switchover

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has it too. **Not fixed, and not attempted.**

**How it shows.** After `demote` and `promote`, even of the same cluster, a backup to the usual location fails with "another history of this cluster". The earlier backups stay restorable, and a new location works.

**Cause.** Each promotion begins an incarnation, and only the continuous archive gets the fence that names it.

| Option, by reading | Verdict |
|---|---|
| Accept any cluster whose log continues the location's | A cluster that is restored in a drill does too. Its backup would take the location from production. |
| Accept one whose predecessor was demoted or fenced | Sound, but the history does not record which incarnations have ended, as in [R1071](R1071-recreated-sink-pauses-after-switchover.md). That is a change of the replicated state for a refusal that names its remedy. |

**Test.** `ArchiveRetentionTest.continuesBackupsAfterCanceledSwitchover` is expected to fail.
