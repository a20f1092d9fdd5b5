# L36: a row that took `DEFAULT (now() AT TIME ZONE 'UTC')` expired at once

**Found by** an independent model-run test of the fix of L26, on real clusters.

**How it showed.** A session in `Asia/Tokyo` created a `timestamp` column with that default and a retention of 4 hours. All inserts were acknowledged, and none appeared.

**Cause.** Since L4's fix the retention read the column in the session's zone, while the default wrote it in the zone that it names.

**Fix.** If the column's default names a zone or offset with `AT TIME ZONE`, the retention takes that one. It is the table's own statement of what the column holds.

**Cost.** None.

**Test.** `RetentionDefaultTest.readsTheColumnInTheZoneThatItsDefaultNames`.
