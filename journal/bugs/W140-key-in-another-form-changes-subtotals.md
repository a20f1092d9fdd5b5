# W140: a group key in another form changed the subtotals

**Found by** an independent model-run test that compared random grouped queries, with several spellings of each key, with PostgreSQL 18 on a real cluster. Build 2bbc5462 has the bug too.

**How it showed.** `SELECT concat(a, 'z') ... GROUP BY a::text, ROLLUP (a)` showed `a` in the subtotals. `ROLLUP (mod(a, 2), a % 2)` and `SELECT +a ... ROLLUP (1, a)` grouped by one key where PostgreSQL has two.

**Cause.** Both refusals of ambiguous forms were too narrow. One applied only if a set omitted the matched key, although omitting one of its operands changes the result as well. The other recognized two forms only of a plain column.

**Fix.** Both shapes get `0A000`, as do stored views that have them. That includes two keys that PostgreSQL takes for one, such as `a + 1` and `a + '1'`; telling those apart would need its parse tree.

**Not bugs.** PostgreSQL also matches keys after its planner has simplified expressions, so it reads `NOT a = 1` from the key `a <> 1`. That is not reproduced.

**Test.** `grouping-and-names.sql`.
