# R96: an array of dates had no valid spelling with `ARRAY`

**Found by** an independent model-run test of [T3](T3-scalar-comparison-tolerance.md)'s fix, as a lead.

**How it showed.** `due = ANY (ARRAY['2024-01-01'])` had come to be rejected as in PostgreSQL, and PostgreSQL's spelling `ARRAY[...]::date[]` was a syntax error. Separately, `'Feb-13-2024T10:00'` was still accepted.

**Cause.** Only an array in text format could have a cast. The check of a `T` knew one order of the date's fields, and only hyphens.

**Fix.** The cast applies to each element, as in PostgreSQL. The check covers each order and separator that joins a month's name to the time.

**Cost.** None.

**Tests.** `ScriptTest` with `array-casts.sql`, and `ScalarAgreementTest.rejectsExactlyWhatPostgresRejects`.
