# W1061: A sink's partitioned table accepts other writers

**Found by** an independent model-run test of the connectors.

**How it shows.** After the sink's table was replaced by a partitioned one, anyone could update or truncate a partition while the sink was `running`. Without another writer, it failed at ordinary updates.

**Cause.** The check for children exempted partitions. The guard's triggers compare their name with the table's OID, statement triggers are not cloned, and deletes use a `ctid`, which is unique only within a partition.

**Fix.** The sink refuses every relation that is not an ordinary table, and names the remedy. Supporting partitions would need guards that follow each attachment, and has never worked for a view with retractions.

**Cost.** The upgrade stops a sink whose partitioned table only ever got inserts, which worked. The changelog has the step.

**Test.** `WriteGuardTest.failsWhileATableIsPartitioned`.
