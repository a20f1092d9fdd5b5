# R1500: a very costly later sort key exceeded the query's memory

**Found by** an independent model-run test of the fix of [W1200](W1200-index-hides-error-of-sort-key.md), which caused it, before any release.

**How it showed.** `ORDER BY created DESC, regexp_replace(body, ...) LIMIT 2` on 80,000 valid rows of 2 KB got `54000`.

**Cause.** A shard leaves a chunk whose filter is too costly to the gateway, which then kept all of its rows.

**Fix.** The gateway reduces such a page as the shard would have. The check also evaluates the key once instead of twice.

**Cost.** The key is still evaluated for every row, as in PostgreSQL, and a very costly one on one thread of the gateway.

**Test.** `IndexTest.reducesTheRowsWhoseSortKeyIsTooCostlyForAShard`.
