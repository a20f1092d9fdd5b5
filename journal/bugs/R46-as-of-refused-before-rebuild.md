# R46: AS OF was refused before a view's rebuild

**Found by** an independent model-run test of client histories. A view was in error while another `CREATE` moved it, and a read as of a few seconds earlier got `timestamp_compacted`.

**Cause.** A rebuild gives the view a new creation version, which is all that tells a gateway whether the view had rows at a timestamp.

**Fix.** A catalog entry keeps its first creation version as well. If that was active at the timestamp, and the view was not in error then, `FreedViewInliner` replaces its scan by its query, recursively. The
old rows cannot be used: a failure frees them, and no delta leads across a rebuild. A view that was in error still reports that, since a filter on the inlined query could avoid the offending row.

**Cost.** Such a read scans the view's tables. After an upgrade that rebuilds a wrong view, it gives the right rows and not the published ones.

**What remains.** A query that exceeds the gateway's limits for an ad hoc one, such as a large join, gets `limit_exceeded`. Keeping a failed view's state for a minute would defeat a suspension for memory.
A query that [may break ties](W77-freed-view-breaks-ties-differently.md) is refused.

**Tests.** `DroppedRelationReadTest.readsAViewThatWasRebuiltInALaterError` and `evaluatesDroppedViewsWhoseRowsAreFreed`. `readsARebuiltViewWhoseQueryExceedsTheAdHocLimits` and `readsARebuiltViewThatBreaksTies` are the expected failures.
