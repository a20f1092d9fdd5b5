# L406: `SET DEFAULT` in another zone made each new row expire at once

**Found by** an independent model-run test of schema changes.

**How it showed.** A session in `Asia/Tokyo` created a `timestamp` column with `DEFAULT now()` and a retention of 4 hours, and then set the default `now() AT TIME ZONE 'UTC'`. Later inserts were acknowledged, and never appeared.

**Cause.** Only `CREATE TABLE` and `SET (retention_column ...)` derived the retention's zone from the default. It is L36 through a newer statement.

**Fix.** `SET DEFAULT` refuses a default that names a zone with other rules than the retention's, and names the statements that change the zone. Taking over the new zone was rejected: it would reinterpret the stored rows, and could expire them.

**Cost.** None.

**Test.** `RetentionDefaultTest.refusesADefaultInAnotherZoneThanTheRetentions`.
