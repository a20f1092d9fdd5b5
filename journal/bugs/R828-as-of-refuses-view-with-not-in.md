# R828: `AS OF` refused a moved view with `NOT IN` or `ALL`

**Found by** an independent model-run test of the clients.

**How it showed.** A read of a second ago got `72000`, as if the view broke ties.

**Cause.** Such a subquery is planned with a `LIMIT 1` of a constant, and `TieAnalysis` did not know that all those rows are equal.

**Fix.** A projection is determined if it reads only determined columns. A limit that keeps all of its constant rows, as a series of times in a plain view has, breaks no ties either.

**Test.** `DroppedRelationReadTest.readsARebuiltViewWhoseTiesDoNotMatter`.
