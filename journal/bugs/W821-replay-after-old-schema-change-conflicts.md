# W821: a Java replay was reported as not applied 10 minutes after a schema change

**Found by** an independent model-run test of the clients. It was a rest of W413.

**How it showed.** A producer outlived `SET DEFAULT` or `DROP COLUMN` by 12 minutes and crashed. The replay of its last transaction got `SEQUENCE_CONFLICT`.

**Cause.** The comparison took the earlier defaults from the definitions that the sequencers retain, but a producer's definition is valid without limit.

**Fix.** The table itself keeps its last 100 replaced defaults, and its dropped columns never count.

**Limit.** Release 0.2.0 has not recorded its defaults. That matters only for a replay, in the 10 minutes after the upgrade, of what a producer with such a default wrote before it.

Three remedies were weighed from the code, and none was built. No log entry names the release that wrote it, so the gateway cannot single out those originals. Doubting every table of 0.2.0 after each gateway's start
would replace `SEQUENCE_CONFLICT` by `OUTCOME_UNKNOWN` for good. Storing all tables again at the upgrade would mark them for just 10 minutes, but needs a catalog change that a standby and a full sequencer cannot make.

**Cost.** One more field in version 6 of the catalog's format.

**Test.** `DroppedTablesTest`, whose `suspectsADefaultThatAnEarlierReleaseHasReplaced` is expected to fail.
