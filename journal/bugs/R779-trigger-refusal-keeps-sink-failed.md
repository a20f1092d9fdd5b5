# R779: a sink stays failed after a row that a trigger refused is corrected

**Found by** an independent model-run test of the fix of R407.

**How it showed.** A plain `RAISE` kept the sink at its old position.

**Cause.** That fix listed the SQLSTATE classes 22, 23 and 54, and a trigger can raise any.

**Fix.** Every error that is not transient counts as a refusal.

**Test.** `RefusedRowTest`.
