# L26: a row that took `DEFAULT now()` expired at once

**Found by** an independent model-run review of the engine's fixes, tested on real clusters.

**How it showed.** A session in `Asia/Tokyo` created `booked_at timestamp DEFAULT now()` with a retention of 4 hours. HTTP inserts
were acknowledged and never appeared.

**Cause.** The fix of L4 read the column in the retention's zone, while the default was computed in the writer's, which is UTC for
change streams.

**Fix.** `CatalogTable` computes the default of a retention's column in the retention's zone, for every writer. The stored default
stays as declared, so it follows a later `ALTER`. A retention from before catalog format 4 has no zone and behaves as it did,
since pinning it to UTC would change the values that its writers store.

**Cost.** For such a column, a session in another zone stores another default than PostgreSQL would.

**Tests.** `RetentionDefaultTest`.
