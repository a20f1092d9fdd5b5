# W881: an insert that lacked an added `NOT NULL` column stored NULL in it

**Found by** a model-run reading of the fix of W410.

**How it showed.** The column's default was `CASE WHEN now() < ... THEN 1 END`. A Java producer's insert from before the column stored NULL, on whose absence views rely.

**Cause.** The workers compute a default of `now()` in two places, and only `BaseTable.fillDefaults` checked the constraint.

**Fix.** From semantics revision 5 on, the padding of an insert stores the error `23502` too. A refusal at the gateway was rejected: it does not know the commit's timestamp, and would have to refuse
every default that it cannot prove to be non-NULL. Constant defaults stay unchecked in the workers, since a transaction may fill an added column and make it `NOT NULL` afterward.

**Limit.** The replay of a table for `AS OF` does not follow revisions, so in the minute after the upgrade it can show the error for a NULL that 0.2.0 has stored.

**Test.** `ConcurrentColumnChangeTest.storesNoNullForAnAddedNotNullColumnThatAnInsertLacks`.
