# H3: uncounted buffers exhausted the workers' heap

**Found by** independent model-run tests of the workers and under stress, and by the design review. Every worker exited with `OutOfMemoryError`, mostly again after a restart.

| Holder | Grew with | Fix |
|---|---|---|
| A temporal filter's crossings | Each distinct millisecond of a window | `CrossingQueue`, in native memory under the budget |
| The crossing log's buffers | The largest step, for good | Freed after each step, and charged. A step above 8 MB is indexed row by row instead. |
| `PartitionOperator.delta`, `ExtremumOperator.changedGroups` | The largest step of each view | Freed after each step, and charged |
| Tables' delta buffers | 128 tables of any width; without bound for expiring tables, and within one step | `TableBuffers` keeps 8 MB for each shard |
| A keyless table's decoded chunk, encoder and codec | The number of tables | Local to a call; one codec for each shard |
| The decoded changes of the last step | Their shapes and width | Dropped above 8 MB, and no table refers to them |
| Keys deleted since the last checkpoint | A mass delete | In native memory |
| Free row ids | A mass delete | `FreeRows` lists 4,096, and finds the others in the bitmap of live rows |
| Six bitmaps of each table | Its rows | In native memory under the budget |
| The addresses of a keyless table's chunks | Its small inserts | In native memory under the budget |
| The index of the cache of spilled rows | `--memory-budget`: for narrow rows it was as large as the cache | The cache is also bounded by 8% of the heap |
| Buckets that lookups split, down to 32 rows | Up to 10 bytes for each row of a join | No such split beyond a fifth of the heap |

Nothing stored changes, so a cluster that exited at each start now restores and replays. One that 5d6bf181 had left so, with 950,000 rows under 8 windows, started with all rows and right sums.

**Attempt that failed.** Several log entries for one crossing and step would bound a value too. But which rows share an entry depends on their order, which differs between replicas, and either
replica writes the next incremental checkpoint. For the same reason the 8 MB rule needs equal unconsolidated input, so only rows that come straight from a keyless table use the log now.

**Cost.** Windows over other inputs that are not hashed, such as a keyed table without its key, are indexed row by row, which is slower and is written whole at each checkpoint. A workload that alternates
between more than about 80 narrow tables allocates their buffers again.

With a heap that is small for the budget, lookups read more from the disk and scan longer buckets. Neither that nor the native bitmaps were timed.

**The last holder** was a delta table's bucket of about 350 bytes for every 1,000 to 12,000 rows. Charging it to the operators' heap would have suspended other views for it, and refusing splits
would only have moved the growth to the rewrite of a bucket. Buckets now hold only the rows since the last checkpoint and a bounded cache ([immutable-runs.md](../immutable-runs.md)). What remains on the heap is about
400 bytes for each stored MB, or a thousandth of a byte for each row. Spilled pages keep 0.2% of their size on the heap. State of several times the memory was not run again; its lag is R17.

**A sibling.** `KeyedTable.drop` left the table `overflows/ID` in memory and in every checkpoint. Those that earlier builds left behind stay.

**Tests.** `RetainedHeapTest`, `DroppedTableTest`, `StateHeapTest`.
