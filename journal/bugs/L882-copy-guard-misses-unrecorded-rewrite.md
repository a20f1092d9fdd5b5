# L882: a copy at a named snapshot did not guard a table that 0.2.0 had renamed and rewritten

**Found by** a model-run reading of the fix of [L591](L591-removal-after-rename-and-rewrite.md).

**How it showed.** A block inherits the `AS OF` of a named snapshot, copies a table, and deletes the rows of its successor, including those that are newer than the snapshot.

**Cause.** A successor was recognized by its name or by the id of its original, which 0.2.0 did not record.

**Fix.** If a copied table has no known successor, each table that is newer than the named snapshot counts as one.

Without a named snapshot, the catalog of an `AS OF` does not tell which tables are newer. There, each table that 0.2.0 has stored with a higher id than the copied one counts. Before that was added,
such a block lost a row right after a real upgrade; it now gets `40001`.

**Cost.** After such a copy from a dropped table, removing or overwriting rows of any newer table gets `40001`, which names the remedy: `AS OF` on the copy.

**Test.** `AsOfCopyTest.guardsATableThatMayHaveReplacedTheSourceWithoutARecord`. It drops and creates the tables, which gives the catalog of such a rewrite. `TransactionBindingsTest` covers the plain `AS OF`.
