# R620: `=` and `GROUP BY` refuse an extreme interval (open)

**How it shows.** An interval of over 2^31 months plus 2^31 days gets `22008`, where PostgreSQL compares it.

**Cause.** Equality uses an interval's normal form, which such a value lacks.

**Not fixed, and not tried.** A reading of the code found no small, safe fix.

**Test.** `ExtremeIntervalTest.groupsByAnIntervalWithoutANormalForm`, an expected failure.
