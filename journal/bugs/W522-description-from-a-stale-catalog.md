# W522: a new query converted its parameters to the types of a stale catalog

**Found by** an independent model-run test of the clients.

**How it showed.** After one gateway had changed a view's column from `date` to `timestamp`, an unnamed `WHERE traded_at > $1` on another returned a row too many, or got a false `0A000`.

**Cause.** `Parse` described a query against the gateway's cached catalog, and the execution bound the converted value against a strict one.

**Fix.** If a strict statement reads relations, `Parse` fetches the catalog, and describes it again if that is newer. Extending the writes' catalog lease to views would avoid that read, but would add 100 ms to every statement that changes a view.

**Cost.** One quorum read for each such `Parse`, so for each execution of an unnamed query. Prepared statements and simple queries are unaffected.

**Test.** `StaleDescriptionTest`.
