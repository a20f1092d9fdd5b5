# R1402: a producer was refused a default that fails only in 1970

**Found by** a model-run reading of the fix of [R1102](R1102-failing-default-is-acknowledged.md), as a lead.

**How it showed.** With `DEFAULT sqrt(extract(year FROM now()) - 2000)`, a producer's insert that omitted the column was refused.

**Cause.** A producer's encoding must not depend on the time, so its encoder checked the default with 0 as `now()`.

**Fix.** That check is deleted. The gateway already checks the default at the current time.

**Cost.** A default of `now()` that fails at all times now ends the producer's epoch, as one that fails only today did before.

**Test.** `FailingDefaultTest.acceptsADefaultThatFailsOnlyInThePast`.
