# R1043: a dump gave two primary keys one name

**Found by** an independent model-run test of the operator's tools.

**How it showed.** PostgreSQL refused the dump with `42P07` if two tables shared their first 58 characters, or a relation was named `TABLE_pkey`.

**Cause.** The name was derived from its table's alone.

**Fix.** `PrimaryKeyNames` numbers a name that is taken, as PostgreSQL does, and shortens it by bytes.

**Test.** `IndexTest.givesEachPrimaryKeyAUniqueNameOfAtMost63Bytes`.
