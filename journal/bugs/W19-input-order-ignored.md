# W19: `INSERT ... ON CONFLICT` and `DISTINCT ON` ignored the order of their input

**Found by** independent model-run tests of transactions and of views.

**How it showed.** `INSERT INTO rates SELECT ... ORDER BY day DESC ON CONFLICT DO NOTHING` kept the oldest rate instead of the
newest. `SELECT DISTINCT ON (k) ... FROM (SELECT ... ORDER BY k, time DESC) s` kept another row than PostgreSQL.

**Cause.** `InsertedRows` never read the query's ordering, and `SelectBinder` passed an input's ordering to `LIMIT`, windows and
`string_agg`, but not to `DISTINCT ON`.

**Fix.** The rows of an `INSERT` with `ON CONFLICT` are sorted when they are bound. `DISTINCT ON` breaks the ties of its own
`ORDER BY` by the ordering of its input.

**Cost.** With `ON CONFLICT`, a sort key that depends on `now()` is refused with `0A000`.

**Tests.** `ScriptTest` with `ordered-inputs.sql`.
