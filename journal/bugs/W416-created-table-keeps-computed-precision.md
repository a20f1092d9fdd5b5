# W416: `CREATE TABLE AS` rounded later inserts to the scale of an argument

**Found by** an independent model-run test of schema changes.

**How it showed.** A table that was created from `amount::numeric` or `max(amount)` over a `numeric(10,2)` stored 0.004321 as 0.00.

**Cause.** The binder keeps an operand's bounds wherever they hold, since the planner uses them, and they passed for declared modifiers.

**Fix.** `TypeModifiers` gives the outputs of each `SELECT`, `VALUES` and set operation only the modifiers that PostgreSQL does. Doing so for `CREATE TABLE AS` alone was rejected, because a view in between would have passed the bounds on. The stored views of earlier releases keep their types, or the upgrade would rebuild each one with a `min` or `max` of a numeric; the same query can still replace them.

**Cost.** Such an output has a cast that changes no word. Tables that were created with the narrow type keep it.

**Test.** `DefinitionTest.createsATableWithOnlyTheDeclaredModifiers`; `ViewUpgradeTest.keepsTheBoundsOfAnOldViewUntilItIsReplaced`.
