# R989: a PostgreSQL sink keeps a precision that its view has lost

**Found by** an independent model-run test of the fix of [W865](W865-sink-cuts-values-to-former-bounds.md).

**How it showed.** The sink failed with `numeric field overflow` at a larger value.

**Cause.** That fix left every numeric with the view's scale, so that views of the target could not block it.

**Fix.** It leaves only those on which `pg_depend` shows a dependent object. Their overflow needs the operator, who must drop that object first.

**Test.** `ColumnBoundsTest.widensANumeric`.
