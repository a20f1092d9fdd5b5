# W400: `ADD COLUMN` during a backfill lost and repeated rows

**Found by** independent model-run tests of pools and of recorded histories.

**Symptom.** A new view over 20,000 rows without a primary key lacked 10 rows and had 7 twice.

**Cause.** A backfill's cursor can lie within a chunk, which `TableSource` divides by a hash of each row. The hash covered all columns, so an added column, also a reserved one of a prepared plan, moved rows across the cursor.

**Fix.** The hash covers only the columns with which the table was created. A stored cursor of release 0.2.0 has another meaning if such a table has added columns, so a restore of that format restarts the backfill, as a rescaling does. The upgrade rebuilds the finished views over such tables.

**Test.** `RandomBackfillTest`.
