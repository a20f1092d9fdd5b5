# L403: an upsert from its own table overwrites concurrent updates

**Found by** an independent model-run test of schema changes.

**How it showed.** `INSERT INTO accounts SELECT ... FROM accounts ON CONFLICT DO UPDATE` ran beside deposits, and 26 of 62 acknowledged deposits remained.

**Cause.** The session asked whether the target had been copied before the statement had registered its own sources.

**Fix.** The guard follows the statement, as it does for `UPDATE` and `DELETE`.

**Cost.** Such a statement can get `40001` in autocommit too. The gateway evaluates it, so its rows must fit the user's memory.
In one run each on a busy machine, 3.2 million rows took 13.8 s instead of 3.1 s.

**Tests.** `BindingConflictTest.guardsAnUpsertFromItsOwnTable`, `RandomInterleavingTest`.
