# W34: clauses after a parenthesized query were not merged into it

**Found by** an independent model-run test of the clients, compared with PostgreSQL.

**How it showed.** `(SELECT id FROM t ORDER BY id LIMIT 3) OFFSET 2` gave one row, where PostgreSQL gives three.

**Cause.** The parser nested the outer clauses around the inner ones. PostgreSQL adds them to the inner statement.

**Fix.** `QueryParser.mergeClauses` does the same, also through a `WITH`, and refuses a repeated clause with `42601`.

**Cost.** A query with two `ORDER BY`, `LIMIT` or `OFFSET` clauses needs a subquery, as in PostgreSQL. A stored view with them
keeps its plan.

**Tests.** `ScriptTest` with `written-forms.sql`.
