# W590: after a swap in its block, `AS OF` reads another table if any of its names is unknown at the timestamp

**Found by** an independent model-run test of the fixes of transactions.

**How it showed.** `SELECT ... FROM rates AS OF t` read the old table. With a join to a table that the block had renamed, the same name read its successor.

**Cause.** The first fix of W409 fell back to the names of the transaction's DDL for the whole query, to keep accepting what 0.2.0 did.

**Fix.** The fallback is deleted. `AS OF` has only the names of its timestamp, as the manual says.

**Cost.** A query with `AS OF` cannot use a name, column or view that its own transaction has introduced.

**Tests.** `AsOfCopyTest.resolvesNoNameOfItsQueryByOwnDdl`.
