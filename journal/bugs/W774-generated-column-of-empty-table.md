# W774: a generated column is NULL if the snapshot had no row

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** Each inserted row had NULL there.

**Cause.** No record then has the column, so it looks like one that exists only in Lockstep.

**Fix.** If a table's first row is a change, it must have every column that `local_columns` does not list. Sources of 0.2.0 saved no columns, so their next change is checked too. The source stops even with
`on_error = reject`, which would otherwise reject every row of a table with a column of its own.

**What remains (W925).** A column that is added to both tables later, and is generated upstream, has its default until a snapshot's row has it. No record tells it from a column that the upstream has yet to get, and
adding it here first is the only order of a migration that does not stop the source.

**Test.** `DebeziumValueTest.stopsAtAFirstChangeWithoutAColumnUntilThatIsListedAsLocal`. `neverStoresNullForAGeneratedColumnThatIsAddedLater` is the expected failure.
