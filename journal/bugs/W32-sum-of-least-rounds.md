# W32: a sum of `least` or `greatest` with a NULL operand rounded money

**Found by** an independent model-run test of the clients, compared with PostgreSQL.

**How it showed.** `sum(least(amount, cap))` gave 11 for 10.65 where the integer `cap` was NULL.

**Cause.** The result's scale was selected by comparing the operands, which is NULL for a NULL operand and so chose the scale of
`cap`. The sum was then rounded to that scale.

**Fix.** The first operand's scale also applies if the last operand is NULL. The upgrade binds stored views again.

**Cost.** None.

**Tests.** `ScriptTest` with `frame-and-scale-edges.sql`; `ReleasedPlansIT` for a stored view.
