# W74: constant folding changed an aggregate and a conflict action

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `SELECT (SELECT sum(CASE WHEN true THEN 1 ELSE amount END)) FROM items` gave a row for each item instead of one. `ON CONFLICT (id) DO UPDATE SET id = excluded.id WHERE false`
accepted a key that was proposed twice, where PostgreSQL fails with `21000`.

**Cause.** The aggregate's query was found from its folded arguments, which had lost the column. The action, without its assignment of the key, had the form of `DO NOTHING`.

**Fix.** The binder records the columns that names resolve to, and those of an aggregate also decide its query. A `DO UPDATE` whose condition is false gets the condition NULL, so logged rules keep their meaning.

**Cost.** None.

**Tests.** `ScriptTest` with `folded-aggregate-arguments.sql`, and `RepeatedConflictKeyTest`.
