# T3: the comparison with PostgreSQL had gained tolerance

**Found by** an independent model-run review of the documented limits.

**How it showed.** The tolerance for doubles had grown from two units in the last place to four, and any error matched any error
of class 42. One call could return anything.

**Cause.** Patterns were widened after failures.

**Fix.** The limit is two units again. A cube root may be further away only if its cube is nearer to the operand than that of
PostgreSQL's result; the test computes both cubes exactly, for each such case. An error of class 42 must match one of class 42, or a refusal. `log10` with two arguments, `like` with three,
and the function names `trim` and `ilike` are now rejected as in PostgreSQL, and `substr` checks its types first.

What remains, and is listed in `docs/functions.md`: some input that PostgreSQL rejects is accepted, and some rare spellings are
invalid. None gives another value than PostgreSQL does. Rejecting the former would break working programs, and changing text input
changes the replay of logged writes. The general and star workloads still ignore scales, because nearly every query of theirs may
choose among equal numerics; the workload of T5 compares them. The hidden grouping key works around a wrong order in PostgreSQL
15.

**Cost.** None.

**Tests.** `ScalarAgreementTest`, where `rejectsExactlyWhatPostgresRejects` is an expected failure.
