# W20: parameters got other types than in PostgreSQL, and held cursors outlived their errors

**Found by** two independent model-run tests, of SQL transactions and of the documented limits.

**Symptom.** An untyped `$1` that was compared with a timestamp and a date lost its time of day. A `bpchar` parameter kept its padding. A cursor `WITH
HOLD` survived `ROLLBACK`, and its query's error did not fail the commit.

**Cause.** The first expression that the binder finished fixed the type, and it finishes clauses in another order than PostgreSQL. Cursors did not
know how their transaction had ended, and are evaluated lazily.

**Fix.** Uses of a parameter in different expressions must agree, or the statement gets `42P08`; integer types take the widest. Within one expression
the first use decides, as in PostgreSQL. Following PostgreSQL's order throughout would need an identity for each use, which breaks the matching of
`GROUP BY` expressions. The fix of W41 later replaced this rule.

A `bpchar` loses its trailing spaces. A rollback closes the transaction's held cursors, and a commit fails with the error that a trial run of an open one has met.

**Cost.** Some statements that PostgreSQL accepts need two parameters. A held cursor's query runs twice; storing its rows would have limited its size.

**Test.** `ParameterTypesTest`, and the tests of held cursors in `MessageOrderTest`.
