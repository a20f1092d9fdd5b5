# W865: a PostgreSQL sink cuts texts after its view has lost a length

**Found by** an independent model-run test of the connectors' fixes. The fix of [W416](W416-created-table-keeps-computed-precision.md) caused it.

**How it showed.** After a view of 0.2.0 was replaced, the target had `North` for `Northern Trading`. At its next connection, the sink refused its own table.

**Cause.** A view that is bound again loses the bounds that PostgreSQL would not give it, and its feed continues. The sink cast to the types of its connection's start, and required equal types of the table.

**Fix.** Each commit compares the views' types in the catalog that it already fetches, and reconnects if they differ, whichever statement has changed them. A connection removes a bound that the view lacks, which causes
a snapshot. A numeric with the view's scale, which cannot round, is left if a view of the target would make the `ALTER` fail.

**Test.** `ColumnBoundsTest`.
