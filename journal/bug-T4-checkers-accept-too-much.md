# T4: `verify` and `bench-isolation` accept outcomes that the promises do not

**Found by** an independent model-run review of the documented limits. The isolation benchmark met the first case on an overloaded machine.

## Fixed

**`ROLLBACK` got `57014` and left its block open**, and the benchmark repeated it. The timeout ran from the parse to the execution, and was checked before
each, so any delay of the session's thread counted. A short text is now parsed without a timeout, and a `ROLLBACK` has none unless it must first
determine the row counts of writes that were sent with it. The benchmark no longer repeats it.
Test: `TransactionModesTest.rollsBackHoweverLongTheGatewayIsDelayed`.

**`verify` did not check the cause of a SQL abort**, because an aborted transaction has no position in the commit order. `SqlAbortChecker` now evaluates it on every state
from the last timestamp read before its `BEGIN` to a strict read after its failure, and requires its SQLSTATE on one of them. In two runs of 100 s with kills and pauses,
all 373 aborts had a cause. Test: `HistoryCheckerTest.detectsSqlAbortWithoutACause`, which was expected to fail before.

**`verify` never filtered by a text key.** Half of the views whose first column is text now get an equality filter, and both workloads have that key as one more value.

## Narrowed

`verify` accepted any `cursor_expired` for a bare cursor inside a view's error. It now accepts only the refusal as ambiguous (see R4), but does not
check that a snapshot was taken in that error.

## Open

No fix of these was attempted.

| `verify` | Cause |
|---|---|
| Does not compare a filtered ad hoc query of a view in error | The filter may reject the offending row, and the reference feed has no rows during an error. |
| Loads an overflowed cell into PostgreSQL as 0 | Its model lacks which views depend on such a cell. |

Test: `HistoryCheckerTest.detectsWrongFilteredQueryOfAViewInError` shows the first as a known bug.
