# L18: the upgrade from 0.1.0 replayed writes with changed functions

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** On 0.1.0, `DELETE ... WHERE name ~* 'müller'` was acknowledged. After a stop within the checkpoint interval and
an upgrade, the deleted row was back, another was gone, and feeds continued on the old contents.

**Cause.** The log stores an `UPDATE` or `DELETE` as expressions, and a replay evaluated them with the current functions.

**Fix.** For a segment of format 1, `ReleasedFunctions` substitutes the code of 0.1.0 for every function and cast whose value or error code
has changed; that release stored error codes in cells. A pattern on which RE2/J never finishes takes the current matcher, since it has no original result.

A first fix covered only regular expressions, date templates and interval input, on the guess that the rest would take a second copy of most of the
module. It took about 750 more lines. Refusing to start was the alternative, but the sequencers have rewritten their files by the time that a worker
sees the write, so 0.1.0 could not be started again.

The list of changes came from the diff, and a one-off comparison checked it: the jar of 0.1.0 evaluated 1,388,000 calls and casts, of every overload and
pair of types, with random and extreme operands. The current functions gave another result for about 74,000. Reading had missed two causes: days that saturate
when added to a timestamp, and the order of errors in ISO dates. With those, none differs. The comparison had no operands of megabytes, so the limits on
lengths follow from reading alone.

**Cost.** RE2/J is a dependency again, and about 1,250 lines are frozen copies. A later change of a function that has no copy must add one.

**Tests.** `ReleasedFunctionsTest`; `TableSemanticsTest.replaysAWriteOfTheFirstReleaseWithItsFunctions` and `replaysAnExtremeArgumentAsTheFirstReleaseDid`.
