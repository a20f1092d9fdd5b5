# W73: a plain view computed a series of instants in local time

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** In a plain view, `generate_series` by days lost the offset of bounds such as `'2024-09-06 00:00+09'::text::timestamptz`. In `America/Santiago`, five dates around a skipped midnight gave five
rows, where PostgreSQL stays at 01:00 and gives four.

**Cause.** So that the days are in the reader's zone, the binder stores local times, and it did so for every cast to `timestamptz`. That also assumes that each step returns to the same local time.

**Fix.** Bounds with an offset take the general path. The stored local times get a check of each step and of the end in the reader's zone, which fails with `0A000` where PostgreSQL's series differs.
Rows for every zone cannot be stored, since their number depends on it.

**Cost.** One more filter and limit in such a view. Where it was wrong it is now refused; the same series in a query or a materialized view is right.

**Test.** `ScriptTest` with `series-of-calendar-days.sql`.
