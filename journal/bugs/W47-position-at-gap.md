# W47: a Kafka source at a gap showed a position below the saved one

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A source that was created again from that `position` applied 15 records twice.

**Cause.** Only a malformed record reported the position before the attempt failed.

**Fix.** The source reports its saved offsets at the start of each attempt and after any failure of its own or of Kafka.

**Cost.** None.

**Test.** `AcceptedGapTest.reportsThePositionThatItHasSavedAtAGap`.
