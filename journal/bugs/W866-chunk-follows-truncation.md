# W866: a chunk that Debezium has read before a TRUNCATE brings its rows back

**Found by** an independent model-run test of the connectors' fixes, with `read.only=true`.

**How it showed.** One chunk stayed in a truncated table, and the source was `running`.

**Cause.** [W424](W424-snapshot-rows-survive-truncate.md) compares a row's `source.sequence`, which is that of its sending. Debezium removes changed keys from a waiting chunk, but ignores a truncation.

**Fix.** `TruncatedChunks` looks up each partition's first incremental row after a truncation. The table has every current row, and none of that chunk. An absent key is a gap, whose acceptance omits the chunk.

**Rejected.** Omitting such rows without a gap, or letting them only update. Either would be right for a complete table, but would silently drop a chunk of the snapshot with which an operator repairs an incomplete one.

**Cost.** One lookup for each partition and truncation. The first incremental snapshot after a truncation is also a gap if its first rows were missed or have expired.

**Test.** `DebeziumReplayTest.omitsAChunkThatFollowsATruncationButNotTheNextSnapshot`, and the generated logs of `TransactionAssemblerTest`.
