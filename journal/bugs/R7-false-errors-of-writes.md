# R7: valid writes got a false 40001, 42P01 or 54000

**Found by** two independent model-run tests, of SQL transactions and with a history checker.

**Symptom.** A script with `TRUNCATE`, or a pipeline with a named Parse, conflicted with concurrent inserts. An `UPDATE` got `42P01` for a table that
had just been created or recreated. A block of 32 updates exceeded the limit on computed values, though the same script committed.

**Cause.** `TRUNCATE` and Parse resolved the earlier writes, which made their counts conditions. A prediction paired an old timestamp with a new
catalog. Only one of the commit's paths translated a recreated table into a conflict. Each prediction applied the earlier rules again, and counted
their values again.

**Fix.** Neither resolves the writes now; a Parse is undone if an earlier write fails. Predictions use a strict snapshot with its own catalog. Uploads
and commits share the translation. Only new statements count their values.

**Test.** `RowConflictTest.leavesTheCountsOfAScriptWithTruncateToTheCommit`, `MessageOrderTest.leavesTheCountsToTheCommitAcrossANamedParse`,
`PendingCatalogTest.reportsARecreatedTableAsAConflictAfterDdlWithoutEffect`, `WriteLimitsTest.countsTheComputedValuesOfEachAwaitedStatementOnce`.
