# T3: the comparison with PostgreSQL had gained tolerance

**Found by** an independent model-run review of the documented limits.

**How it showed.** The tolerance for doubles had grown from two units in the last place to four, and any error matched any error
of class 42. One call could return anything.

**Cause.** Patterns were widened after failures.

**Fix.** The limit is two units again. A cube root may be further away only if its cube is nearer to the operand than that of
PostgreSQL's result; the test computes both cubes exactly, for each such case. An error of class 42 must match one of class 42, or a refusal. `log10` with two arguments, `like` with three,
and the function names `trim` and `ilike` are now rejected as in PostgreSQL, and `substr` checks its types first.

SQL now also rejects `'13/02/2024'`, `'3-Feb-24T02:30'`, `trunc('1')` and `1 < ALL (ARRAY['2'])`, and the three patterns that tolerated them are gone. No existing function changed, so logged writes replay as
they did: the binder checks a constant, and puts the new call `CHECK_DATE_INPUT` below a cast. The upgrade binds a stored view in a `LenientBinding`, which omits these checks. `COPY` keeps reading such dates.

What remains, and is listed in `docs/functions.md`: some rare spellings are invalid, and none gives another value than PostgreSQL does. Accepting them would make a logged write commit that had failed, and would change
the error values in stored state, so it needs a second set of the zone functions. The general and star workloads still ignore scales, because nearly every query of theirs may
choose among equal numerics; the workload of T5 compares them. The hidden grouping key works around a wrong order in PostgreSQL
15.

**Cost.** A program that relied on the rejected input needs `to_date` or a cast. A cast from text to a date makes one more pass over the text.

**Tests.** `ScalarAgreementTest`, above all `rejectsExactlyWhatPostgresRejects`; `acceptsARareZoneAbbreviation` is an expected failure. `LenientRebindingTest` covers stored views.
