# W141: a condition hid the length limit of a series

**Found by** an independent model-run test that compared array queries with PostgreSQL 18 on a real cluster, before a release had the bug.

**How it showed.** `FROM t, generate_series(1, t.n) g WHERE g > 150` returned no rows instead of `54000`, and `unnest` lost the elements after the 100th in the same way.

**Cause.** Such a series is selected from 100 constant rows, whose filter fails if it is longer. A condition that rejects a row hides its error, and this one rejected all 100.

**Fix.** The values of those rows are errors too, so no condition on them is false.

**Found with it.** A subquery as a bound of the first item of `FROM` got `XX000`, because nothing joined it. A dump printed `DEFAULT now() - interval '1 day'`, `extract` and infinite doubles in a form that no parser accepts.

**Test.** `CatalogClientsTest`.
