# R90: the upgrade failed a view that sorts by a collated output name

**Found by** an independent model-run test of [W63](W63-collate-sorts-by-output-column.md)'s fix, of which it was a regression.

**How it showed.** A stored `SELECT upper(currency) AS currency ... GROUP BY 1 ORDER BY currency COLLATE "C"` reported `0A000` after the upgrade, and so did the views over it.

**Cause.** The key had come to mean the input column, which is not grouped. PostgreSQL rejects the query for that reason, but earlier releases accepted it. The same held for `DISTINCT`, `DISTINCT ON` and an
ambiguous input name, and a key whose input column is a number silently sorted by that.

**Fix.** The key means the input column only where PostgreSQL accepts that, and otherwise the output, in new statements too. Whether a column is grouped shows only while the plan is built,
so the `SELECT` is then bound a second time. The context remembers it, which keeps nested queries from doubling the work at each level.

**Cost.** One more binding of such a `SELECT`.

**Test.** `CollatedSortKeyTest`.
