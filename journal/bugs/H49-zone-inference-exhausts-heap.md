# H49: zone inference exhausted every gateway's heap at the upgrade

**Found by** an independent model-run test of upgrades. It was a regression of W69's fix.

**How it showed.** One view of `Europe/Rome` over two hourly series of ten years ended each gateway of 1 GB with `OutOfMemoryError`, at every start.

**Cause.** `ZoneInference` kept the bindings of all 105 offsets, each with its own 175,000 constant rows, before it compared them with the stored plan.

**Fix.** It compares each binding at once, stops at an equal plan, and keeps only the distinct ones that have the stored plan's traces. Whole hours come first. The reported upgrade takes 13 s.

**Cost.** None.

**Test.** `ZoneInferenceTest.retainsNoRejectedBinding`.
