# R83: a freed view reported its parent's error

**Found by** an independent model-run test of the gateway's recent fixes. A view's filter rejected the row that put its parent in error. Once its rows were freed, `AS OF` gave the parent's `22012`.

**Cause.** The inlined query scanned the parent, and the scan of a view in error fails.

**Fix.** Below an inlined view, a view that was in error is inlined too, as the dataflow does. It passes the same [check for ties](W77-freed-view-breaks-ties-differently.md). A query that names the parent itself still gets the error.

**Cost.** Such a read scans the parent's tables.

**Test.** `DroppedRelationReadTest.readsARebuiltViewThatRejectedItsInputsError`.
