# W86: a key lookup hid the error of its constant

**Found by** an independent model-run test on real clusters.

**How it showed.** `SELECT count(*) FROM t WHERE id = 1 / 0` returned 0 if `id` was the key of a table or view. Any other column gave `22012`, as PostgreSQL does.

**Cause.** `Equalities.listPrefixes` looked the error's word up as a key, so the filter saw no row that could fail.

**Fix.** Such a constant fixes no key, and the read scans. Writes and feeds take only literals as keys.

**Cost.** None for a constant that does not fail.

**Test.** `FailingKeyConstantTest`, of which four cases failed before.

**Check of the latest fix.** An independent model-run test on real clusters compared 25 key conditions with PostgreSQL; only two differed, in which another conjunct rejects every row and so hides the error.
