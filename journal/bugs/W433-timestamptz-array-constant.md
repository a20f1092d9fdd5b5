# W433: a quoted `timestamptz[]` constant was compared as text

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** `HAVING array_agg(booked_at) = '{"2024-01-01 10:00+00"}'` found no row.

**Cause.** Arrays are their canonical text. That of a `timestamptz[]` depends on the zone, which the implicit conversion does not know, so it only relabeled the constant. The cast of a constant array to another array type had a related mistake: it parsed the old text, so `'{t}'::bool[]::text[]` was `{t}`.

**Fix.** Both convert each element and build the array from those expressions, which get their zone like any other. An explicit cast in a plain view does so too.

**Cost.** None.

**Test.** `ConstantArrayTest`.
