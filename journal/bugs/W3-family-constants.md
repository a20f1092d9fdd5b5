# W3: a constant of another type emptied a view or selected another key

**Found by** an independent model-run comparison of views with PostgreSQL, from reading the planner.

**How it showed.** `fiscal_year = 2026::numeric` beside `fiscal_year = 2026` emptied the first view. In a family, `account_id =
18446744073709551618` returned the rows of account 2.

**Cause.** `ViewFamily` relabeled a constant with its column's type without converting it. Two literals with one word became two
routes, of which `RouteTable` kept the last, and a value beyond 64 bits was truncated when its word was computed.

**Fix.** `ConstantEquality.canonicalize` gives each word of a column one literal, and an equality whose constant the column cannot
hold is not lifted. `RouteTable` does not reject equal routes, because stored plans may have them and must still open.

**Cost.** None. Stored families are rebuilt by the upgrade.

**Tests.** `ScriptTest` with `view-families.sql`.
