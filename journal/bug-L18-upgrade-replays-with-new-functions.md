# L18: the upgrade from 0.1.0 replayed writes with changed functions

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** On 0.1.0, `DELETE ... WHERE name ~* 'müller'` was acknowledged. After a stop within the checkpoint interval and
an upgrade, the deleted row was back, another was gone, and feeds continued on the old contents.

**Cause.** The log stores an `UPDATE` or `DELETE` as expressions, and a replay evaluated them with the current functions.

**Fix.** For a segment of format 1, `ReleasedFunctions` substitutes the code of 0.1.0 for regular expressions, date templates and
interval input, whose results changed for ordinary arguments. A pattern on which RE2/J never finishes takes the current matcher,
since it has no original result.

This is a partial fix. The other changed functions differ in the last digit of a numeric power, root or logarithm, at overflows,
and in which rare date spellings and field names they accept. Repeating those would take a second copy of most of the module, so
such a write still needs a checkpoint before the stop. Refusing to start was the alternative, but the sequencers have rewritten
their files by the time that a worker sees the write, so 0.1.0 could not be started again.

**Cost.** RE2/J is a dependency again, and about 500 lines are frozen copies.

**Tests.** `TableSemanticsTest.replaysAWriteOfTheFirstReleaseWithItsFunctions`; `replaysAnExtremeArgumentAsTheFirstReleaseDid` is
an expected failure.
