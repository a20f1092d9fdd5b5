# W597: a Java replay with another value is acknowledged, and not stored

**Found by** an independent model-run test of the fixes of transactions. The fix of W413 caused it.

**How it showed.** The original set a column to its default, the default changed, and a replay that set the new one completed.

**Cause.** A default is encoded like a given value, and the comparison ignored all values that equal a default.

**Fix.** A replaying producer declares each column that its inserts give a value. Defaults are ignored only in the other columns.

**Attempts.** Marking the omitted columns in each shape would be exact for every insert, but would change the log's format and split groups by their omitted columns.

**Cost.** One more message type in version 5 of the client protocol.

**Tests.** `ConcurrentSchemaChangeTest.acknowledgesNoReplayThatSetsTheNewDefaultInsteadOfTheOldOne`.
