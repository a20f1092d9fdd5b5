# R722: a suspended view does not resume by itself (open)

**Found by** an independent model-run review of the promises.

**Cause.** A view that exceeds a limit is no longer computed, so nothing tells when its cause has gone. Only a new backfill does.

**Not fixed, and not tried.** Periodic backfills would take the pool to the same limit again for as long as the cause remains, and delay its other views each time. `REFRESH MATERIALIZED VIEW` leaves that to the operator.

**Test.** `UnattendedRecoveryTest.resumesASuspendedViewAfterItsCauseIsRemoved`, an expected failure.
