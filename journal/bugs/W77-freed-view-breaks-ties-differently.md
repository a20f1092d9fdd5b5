# W77: a rebuilt or freed view had other rows AS OF

**Found by** an independent model-run test of the gateway's recent fixes. `SELECT id, payee ... ORDER BY amount DESC LIMIT 1` over a tie held `(1, zoe)`. After its rebuild, `SELECT payee ... AS OF` gave `adam`.

**Cause.** The fix of [R46](R46-as-of-refused-before-rebuild.md) inlines the view's query. Top-k and window operators break ties on the columns that the optimizer keeps, and the outer query let it prune `id`.

**Fix.** `TieAnalysis` accepts a top-k or window only if no order of tied rows can change its result: its keys include a primary key, all group keys or all columns, or its
functions give peers equal values. Any other read is refused with `timestamp_compacted`, as all of them were before R46's fix. Aggregates do not depend on the plan: `string_agg` breaks ties on its arguments.

Keeping all of the view's columns was considered and not tried. An ad hoc query has other rules, pushes filters into scans and stops an unordered `LIMIT` at any rows, so it would still not be the view's plan.

**Cost.** The refusal is part of R46's known issue. It also covers a view that had no tie at the timestamp, and keys that are unique only through a join or in another view.

**Tests.** `DroppedRelationReadTest.refusesARebuiltViewThatBreaksTies` and `readsARebuiltViewWhoseTiesDoNotMatter`. `readsARebuiltViewThatBreaksTies` is the expected failure.
The reproductions that expect the view's row now end with the refusal.
