# R102: February 29 of a leap year BC is refused

**Found by** an independent model-run test on real clusters.

**How it showed.** `date '0001-02-29 BC'` gets `22008`, and a mirror has an error in such a cell.

**Cause.** `IsoDateTimeParser` validates the day for a year AD before it sees the suffix.

**Not fixed.** Logged writes replay with the current functions, so a fix needs a new semantics revision. That was not attempted.

**Test.** `ScalarAgreementTest.acceptsTheLeapDayOfAYearBeforeTheCommonEra` is expected to fail.
