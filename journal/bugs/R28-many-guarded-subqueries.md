# R28: 14 subqueries below `CASE` were refused

**Found by** an independent model-run review of the engine's fixes, tested on real clusters.

**How it showed.** They got `union branch count 16384 exceeds the limit`, although the text has no `UNION`.

**Cause.** The fix of R3 made a union of the reaching and the other rows for each guarded subquery, which doubled the count.

**Fix.** There is no union. The guard restricts the subquery's domain, and the other rows join with NULL bindings.

**Cost.** A guarded subquery that can fail always goes through its domain.

**Tests.** `ScriptTest` with `guards.sql`.
