# W72: a constant window key replaced an offset

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `lag(total) OVER (PARTITION BY 1::bigint ORDER BY id)` returned each row's own value, and `nth_value(total, 1)` NULL. A parameter or a folded `CASE` as the key did the same.

**Cause.** The planner replaces each part of a call that is also a column of the window's input by that column, and so replaced the offset 1. The operator reads the offset from its literal, and used 0 without one.

**Fix.** A literal argument stays a literal. A stored window operator without a literal offset counts as affected by semantics revision 3, so the upgrade rebuilds its views. The operator does not reject
such a plan, because old logs hold it.

**Cost.** None.

**Tests.** `ScriptTest` with `constant-window-keys.sql`, and `SemanticsVersionTest`.
