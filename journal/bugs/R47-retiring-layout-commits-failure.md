# R47: a retiring layout committed a view failure with too low an id

**Found by** an independent model-run test of client histories, as a lead from reading. The commit was reproduced in a unit test; its effects are from reading.

**How it showed.** Just after a rescaling, both layouts proposed the rebuild of a view that DDL had moved while it was in error, and the coordinator committed both.

**Cause.** A failure's id starts with its layout's generation, and a shard ignores ids that are not above the logged one. `FailureArbiter` accepted a rebuild from any layout.
A retiring shard could then propose it again until the layout ended, and two serving replicas could record different causes for the view. No row was affected, because the serving layout fails the same views by itself.

**Fix.** A retiring layout's rebuild is rejected, as its other failures already were.

**Cost.** That replica stops a few seconds early.

**Test.** `FailureArbiterTest.commitsNoFailureOfARetiringLayout`.
