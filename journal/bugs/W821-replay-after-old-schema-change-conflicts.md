# W821: a Java replay was reported as not applied 10 minutes after a schema change

**Found by** an independent model-run test of the clients. It was a rest of W413.

**How it showed.** A producer outlived `SET DEFAULT` or `DROP COLUMN` by 12 minutes and crashed. The replay of its last transaction got `SEQUENCE_CONFLICT`.

**Cause.** The comparison took the earlier defaults from the definitions that the sequencers retain, but a producer's definition is valid without limit.

**Fix.** The table itself keeps its last 100 replaced defaults, and its dropped columns never count.

**Limit.** Release 0.2.0 has not recorded its defaults. That matters only for a replay, in the 10 minutes after the upgrade, of what a producer with such a default wrote before it.

**Cost.** One more field in version 6 of the catalog's format.

**Test.** `DroppedTablesTest`.
