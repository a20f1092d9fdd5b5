# W821: a Java replay was reported as not applied 10 minutes after a schema change

**Found by** an independent model-run test of the clients. It was a rest of W413.

**How it showed.** A producer outlived `SET DEFAULT` or `DROP COLUMN` by 12 minutes and crashed. The replay of its last transaction got `SEQUENCE_CONFLICT`.

**Cause.** The comparison took the earlier defaults from the definitions that the sequencers retain, but a producer's definition is valid without limit.

**Fix.** The table itself keeps its last 100 replaced defaults, and its dropped columns never count.

Release 0.2.0 has not recorded its defaults, so a table that it stored is marked when it is decoded. A mismatch on such a table gets `OUTCOME_UNKNOWN` if the original precedes the last start of the cluster, as each write of 0.2.0 does.
With a producer of 0.2.0 that had outlived a default by 13 minutes, the replay after the upgrade got `SEQUENCE_CONFLICT` before this, and `OUTCOME_UNKNOWN` with it. A later replay with other content still got `SEQUENCE_CONFLICT`.

**Wrong guess.** This part first stayed open, because no log entry names its release. The start of the epoch is a sufficient bound.

**Cost.** One more field in version 6 of the catalog's format. For 10 minutes after each start of the whole cluster, a Java replay with other content on a table of 0.2.0 gets `OUTCOME_UNKNOWN`, if its original precedes that start.

**Test.** `DroppedTablesTest`.
