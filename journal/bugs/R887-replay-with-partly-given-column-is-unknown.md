# R887: a replay that gives a column in only some inserts is not acknowledged after a change of its default

**Found by** an independent model-run test of the clients. It is what remains of [W820](W820-replay-of-older-definition-conflicts.md).

**How it shows.** The replay gets `OUTCOME_UNKNOWN` although it has the original's calls. Nothing is applied twice.

**Cause.** A default is encoded like a given value, and a replay declares only which columns it gives at all.

**Not fixed.** The client could declare a column only when a given value equals one of its defaults, but it does not know those that are set after its `getTable`, so a replay with other content could be acknowledged.
An exact comparison needs each insert's omitted columns in the log's format.

**Test.** `ConcurrentSchemaChangeTest.acknowledgesAReplayThatGivesAChangedColumnInSomeInserts` is expected to fail.
