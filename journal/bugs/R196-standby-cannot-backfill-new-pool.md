# R196: A standby does not serve a pool that the primary has added

**Found** before release 0.2.0, which lists it as a known issue. **Not fixed.**

**How it shows.** The primary adds a pool and creates a view in it. The standby's workers of that pool start later, and the view has no contents there until a promotion.

**Cause.** A backfill follows the log's control records, which name the timestamp at which it began. The standby seeds the pool from a checkpoint of its own, so its backfill begins at another timestamp, and gets no step.

| Option | Verdict |
|---|---|
| The standby writes its own steps into the imported records | Its views would become active at other timestamps, while the imported catalogs adopt replacements and complete moves at the primary's. That risks wrong feeds. |
| Import the primary's checkpoint of the pool from the next base | Sound, but a second kind of restore, into a running cluster. That is a new feature, and was not built. |

Three earlier tests passed, because their pool already existed when the standby was created.

**Tests.** `SuccessorLimitsTest.servesPoolWhoseWorkersJoinAfterBackfillOfPrimary` is expected to fail.
