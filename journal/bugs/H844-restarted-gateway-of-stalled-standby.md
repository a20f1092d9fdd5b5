# H844: A gateway that restarts while its standby imports nothing serves no view

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** With the primary dead, a restarted gateway never published a timestamp, and `cluster start` did not return.

**Cause.** Workers send each timestamp once, to the gateways that have subscribed by then. In a primary the next one soon follows.

**Fix.** A standby's gateway that has published nothing for 2 s asks which timestamp the workers have completed, and reads it from their history. It then passes the same verification and seal as live output.

Having the workers repeat their last output was rejected: they would keep a settlement's deltas, and every relay would need the same logic.

**Tests.** `SuccessorLimitsTest.servesViewsAfterRestartWhileNothingIsImported`.
