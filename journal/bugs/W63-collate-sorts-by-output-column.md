# W63: a sort key with `COLLATE` named an output column

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `SELECT upper(name) AS name ... ORDER BY name COLLATE "C" LIMIT 1` gave another row than PostgreSQL, and `DISTINCT ON` another number of rows.

**Cause.** The parser dropped the collation, so the key became a bare name, for which output columns come first. In PostgreSQL it is an expression of input columns.

**Fix.** The name keeps a mark, and then means the input column. Where no input has that name, PostgreSQL rejects the query; it still means the output here, so that stored views keep working.
The upgrade binds views again and rebuilds those that change.

**Cost.** None.

**Test.** `ScriptTest` with `collated-sort-keys.sql`.
