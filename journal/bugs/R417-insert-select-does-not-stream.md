# R417: `INSERT ... SELECT` with an omitted column fails far below its limit

**Found by** an independent model-run test of schema changes.

**How it showed.** 300,000 rows with a computed text got `54000` if the table had a further column.

**Cause.** The defaults and casts are a second projection. Two were merged only if one had no computation, so the gateway stored the whole result.

**Fix.** They are also merged if each computed column is used at most once, which cannot enlarge the expressions.

**Tests.** `ScanQueryTest`.
