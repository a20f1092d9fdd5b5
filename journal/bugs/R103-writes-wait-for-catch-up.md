# R103: writes wait for a long catch-up, and timed out with a misleading error

**Found by** a model-run review of the cost of [the rule that nothing commits in a catch-up](R16-default-now-in-catch-up.md).

**How it showed.** After an outage of 3 days, a write got `40003` after 30 s, with a message that no leader had answered. The leader was healthy.

**Cause.** The leader kept the submission until the last step, and the gateway's timeout could not tell that from a lost reply.

**Fix, in part.** In a step that is over 10 minutes behind the clock, the leader logs a submission that has waited 20 s without its entries. That uses up its number, so no resent copy can apply, under any leader.
The gateway reports the empty outcome as `overloaded`, and names the catch-up. No format changes, and the step still has no input. A plain error reply would not have been final, since a delayed copy could follow it.

The leader also kept a catalog change without any limit, so abandoned DDL committed at the end of the catch-up, possibly minutes after its error. It now discards one 30 s after it first arrived.

**Cost.** A write that would have committed after 20 to 30 s needs a retry.

**Still open.** Writes and connectors wait for the catch-up. Committing in a step brings back R16's expired rows and W24's mixed histories, and steps of at most 60 s are promised.
DDL has no number that a refusal could use up, so it still gets `40003`, now with the cause, and may commit afterward if it reached the leader late. So can a write that is over 10 s late.

**Tests.** `CatchUpAdmissionTest`; `commitsTheFirstWriteAfterALongOutage` is the expected failure.
