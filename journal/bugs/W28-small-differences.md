# W28: small silent differences from PostgreSQL

**Found by** an independent model-run comparison of views with PostgreSQL.

**How it showed.** `sum(greatest(0, amount))` of a NULL gave `0.00` for `0`. With grouping sets, `mod(a, 2)` was read from the key
`a % 2`, so a label was on the wrong groups. A `RANGE` frame over doubles had wrong rows with an infinite offset, and failed where
its bound overflowed.

**Cause.** The scale of `greatest` was selected by a comparison that is NULL for a NULL operand. PostgreSQL matches group keys by
syntax, and the binder by bound expression. Frame bounds used SQL's checked arithmetic.

**Fix.** The scale tests its last operand for NULL. `Spellings` records how the expressions of a SELECT with several grouping sets
were written, and a key that other keys determine is refused with `0A000` if it was written in two ways or arose from binding
alone. Giving PostgreSQL's answer would need the syntax to survive in every bound expression. A frame with an offset that can
overflow gets a `CASE` that saturates its bound. No runtime function changed, so logged writes replay as before.

A plain view kept the `generate_series` of its creator's zone for every reader. It now stores each value that depends on the zone, and
a reader in whose zone one differs gets `0A000`. [T3](T3-scalar-comparison-tolerance.md) covers the differences in what is accepted.

**Cost.** The refusals above. A stored view with such a grouping reports `0A000` after the upgrade.

**Tests.** `ScriptTest` with `frame-and-scale-edges.sql` and `series-in-plain-views.sql`.
