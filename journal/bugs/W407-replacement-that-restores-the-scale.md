# W407: a feed and an `AS OF` block missed replacements that change a scale and restore it

**Found by** independent model-run tests of feeds and of snapshots.

**Cause.** A replacement with other columns has no delta. Feeds and rewinding scans noticed it only by comparing the columns, which two such replacements leave equal.

**Fix.** Both compare catalog versions. A feed records the version of its admission, and ends once the view was replaced and created again after it. A rewind from
the present rows is refused if the view was created again after the block's catalog. The comparison of columns after every `AS OF` page is deleted, so a block whose
timestamp is still held now reads its rows instead of getting `57P03`.

Ending a feed at every new creation version was rejected: after `REFRESH`, its other views would be unavailable during the whole backfill. That feed already ends when the view has rows again.

**A changed test.** `SchemaChangeTest` expected that `57P03`, which broke the promise that a block keeps its timestamp. It now expects the block's rows, and the refusal of a rewind is tested in the simulation.

**Tests.** `FeedDefinitionTest`, and `HeldTimestampTest.refusesRewindAcrossReplacementsThatRestoreTheScale` and `readsHeldRowsAcrossReplacementWithAnotherScale`.
