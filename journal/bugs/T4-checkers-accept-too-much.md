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

**`verify` did not compare a filtered ad hoc query of a view in error**, because the reference feed has no rows then. For a table, the model now keeps the filtered digest. For a view,
the oracle evaluates the filtered query at each sample, and a reader runs it `AS OF` that timestamp. Reads at other timestamps are only counted (`filtered_queries_between_samples`):
comparing them would need a minute of all tables' history. Views with doubles have no exact digest, and are left out. Test: `HistoryCheckerTest.detectsWrongFilteredQueryOfAViewInError`.

**`verify` loaded an overflowed cell as 0.** A second PostgreSQL schema now shadows such a table by a view that casts the exact sums, so a query fails exactly if it evaluates the cell.
`telecom` has a view on such a column. A view that groups by the table's key and selects other columns cannot be defined on the shadow, and still gets 0.
Test: `PostgresOracleTest.failsExactlyTheQueriesThatEvaluateAnOverflowedCell`.

## Narrowed

`verify` accepted any `cursor_expired` for a bare cursor inside a view's error. It now accepts only the refusal as ambiguous (see R4), but does not
check that a snapshot was taken in that error.

**Still open.** The expected failure of the view that groups by the key is `PostgresOracleTest.detectsAnOverflowedCellInAViewThatGroupsByTheKey`.
