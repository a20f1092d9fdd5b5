# R594: a lagging standby reports an unknown name if the cursor or `AS OF` is a parameter

**Found by** an independent model-run test of the fix of [R420](R420-lagging-standby-ends-clients.md).

**Cause.** The statement is described before its parameters are known, so nothing says that the client has seen a later timestamp.

**Open, not attempted.** Refusing every unknown name retryably would make a typing error retry forever. `SET min_timestamp` first avoids it.

**Test.** `LaggingStandbyIT.reportsItsLagForATimestampThatIsAParameter`, expected to fail.
