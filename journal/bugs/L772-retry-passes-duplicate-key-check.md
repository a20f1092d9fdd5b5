# L772: a retry passes the check for a deferrable key

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** With `atomicity = record`, 1 of 3 rows remained without a confirmation.

**Cause.** The insert was saved, and the next attempt began without its key.

**Fix.** The id of the last inserting transaction is saved, and a later attempt refuses all of its deletes.

**Test.** `DebeziumValueTest.refusesTheDeletionOfAnInsertedKeyInALaterAttempt`.
