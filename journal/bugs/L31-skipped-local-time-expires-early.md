# L31: a local time that daylight saving skips expired early

**Found by** an independent model-run review of the engine's fixes, as a lead; a test then reproduced it.

**How it showed.** With a retention on a `timestamp` column in `America/New_York`, a row with `2025-03-09 02:30` expired as if it were from 03:00.
PostgreSQL reads that value as 03:30.

**Cause.** Rows were compared with one cutoff in local time, which jumps over the skipped hour. No single cutoff is right there, because 02:30 denotes
a later instant than 03:15.

**Fix.** A row that the cutoff has passed is checked with `TableRetention.getDueMicros`, and is queued again if its time was skipped. Holding the cutoff
back instead would have kept the ordinary rows of the following hour too long.

**Cost.** Two zone lookups for each expiring row of a `timestamp` column outside UTC.

**Test.** `RetentionZoneTest.expiresASkippedLocalTimeByItsInstant`.
