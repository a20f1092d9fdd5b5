# H1: a checkpoint part or manifest above the blob limit ended all workers

**Found by** independent model-run tests of the workers, of the design and under stress. One `COPY` under a sliding window, one row of 17 large texts, a large catalog on 12 threads, or
a long `history_retention` made every worker exit at its next checkpoint, and again after each restart.

**Cause.** A part cannot split a value, and the manifest lists every shard's catalog and every retained chunk of history. Each was written as one blob, and the log refuses blobs above 64 MiB.

**Fix.** Parts and manifests are written in pieces of 8 MiB, as history sections already were. A part's locator is the concatenation of its blobs' ids, so an old locator is a list of one. A large manifest
is a root blob that lists its pieces. All pieces count as live. Limits on rows would have left the manifest, and would not have started a halted cluster. The manifest also stores each distinct
set of views once, where it repeated about 3 bytes for each view in each chunk.

**Not changed.** Old chunks are not merged, so the manifest of an idle cluster still grows by about 100 bytes with each checkpoint within the longest retention.

**Tests.** `LargeCheckpointTest` and `HistoryManifestTest`.
