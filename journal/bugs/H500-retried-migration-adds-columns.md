# H500: a repeated migration never commits, and adds hidden columns without bound

**Found by** an independent model-run test of schema changes.

**How it showed.** `ADD COLUMN` with a replaced view was canceled, and repeated with a second column of the same type and default.

**Cause.** Reserving the second column forgot the first reserved one. The next binding then used the new one for the first column, and reserved another.

**Fix.** A reservation adds to the earlier ones, and `ADD COLUMN` takes the first of them that has its initial value. Binding again therefore finds the same columns.

**Tests.** `PreparedTableTest.reusesTheReservedColumnsOfACanceledTransaction`.
