# R406: a table with a dropped column can never be mirrored

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** The source failed with `has no published column ""`.

**Cause.** The mapping included the nameless placeholders of dropped columns.

**Fix.** Only visible columns are mapped and copied, and a dropped one gets its placeholder.

**Test.** `DroppedColumnTest`.
