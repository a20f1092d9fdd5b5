# T401: `AS OF` a moved view was refused at a timestamp of any backfill

**Found by** an independent model-run audit of the tests: `HistorySimulationTest` ran one seed, and seed 20 failed with "pool=default has not computed view".

**Cause.** To learn whether a timestamp follows a view's last move, the gateway compared catalog versions. While any view backfills, the workers' history names only the
active version, so it asked the sequencers, which answer 0 once that version's record has expired.

**Fix.** It compares the timestamp with the move's barrier, which outlasts the record and which feeds already use.

**Test.** `HistorySimulationTest.readsMovedViewAtTimestampOfBackfill` is seed 20. The existing test now runs seeds 0 to 2.
