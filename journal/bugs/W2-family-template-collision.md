# W2: two different views were merged into one family

**Found by** an independent model-run comparison of views with PostgreSQL, from reading the planner.

**How it showed.** After `SELECT id, branch FROM payments WHERE desk = 1`, the view `SELECT id FROM payments WHERE branch = 7 AND
desk = 2` held the rows with `desk = 7`. In the other order its `CREATE` failed with `XX000`.

**Cause.** Lifting appends the columns of the equalities to the outputs, so both views became `SELECT id, branch, desk`.
`ViewFamily.group` grouped views by that relation alone, and not by which of its columns are routes.

**Fix.** The key is the whole lifted result: relation, route columns and checks.

**Cost.** None. Stored families are rebuilt by the upgrade.

**Tests.** `ScriptTest` with `view-families.sql`.
