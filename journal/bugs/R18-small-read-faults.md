# R18: small faults of reads

**Found by** independent model-run tests of the clients and of transactions, once each.

| Effect | Cause | Fix |
|---|---|---|
| `AS OF` before a plain view's creation returned rows | Only scans checked a relation's creation, and a plain view is inlined | The query's plain views must be in the catalog that was active then |
| A negative `as_of` gave 500 | The timestamp reached the query's executor | `timestamp_compacted`, as for any time that is too old |
| `REFRESH` of a healthy view needed no `ADMIN` | The grant was checked after the case without effect | It is checked first |

`ANALYZE` before a query of a backfilling view no longer gives `72000`: since queries under a pending catalog are checked at their snapshot, they wait like any other.
That was confirmed on a running cluster, and has no test of its own.

**Tests.** `ReadChecksTest`.
