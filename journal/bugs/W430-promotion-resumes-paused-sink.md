# W430: a promotion resumes a paused sink, which overwrites another cluster's target

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** A restored cluster had taken a sink over. After a switchover of the original, the target went back to its rows.

**Cause.** A promotion was an ordinary `RESUME`, and the catalog does not know that a target has paused a sink.

**Fix.** A promotion records the old incarnation in the option `predecessors`, and the sink takes only a target that such an incarnation has written before that promotion. `RESUME` clears the list.

**Test.** `ClusterCopyTest.takesOnlyTheTablesOfItsOldPrimaryAfterAPromotion`.
