# History in immutable runs

## Problem

State was a memory image that every restore rebuilt. On the aged reference cluster a restore took 22 to 41 s, `postings` was unreadable for another
80 s, and each worker grew by 20 GB an hour ([aged-cluster.md](aged-cluster.md)). A `DELETE` that matched no posting stalled all views for 2.5 s after 65M transactions.

Roofline for one worker of that cluster, which has half of the accounts and seven shards:

| State | Size | Read by steps | Needed before the first step |
|---|---|---|---|
| Keyed rows | 7 GB in memory, 1.1 to 2.2 GB stored | About a million times a second | All: 6 to 11 s from the network at 200 MB/s, 1 to 2 s from a local disk, and about 4 s of CPU |
| The join's rows of `postings` | Up to 9 GB an hour | 450 random keys a second | None, if a lookup can read them in place |
| `postings` | 13 GB an hour | Never | None |

So the two kinds of history must not be loaded at all, and the keyed rows must come from the local disk. [docs/runs.md](../docs/runs.md) has the result.

## Options

Commit efaaa075 has a first version, which was never released; `git show efaaa075:journal/immutable-runs.md` has its measurements and wrong guesses.

| Option | Evidence | Verdict |
|---|---|---|
| Images of memory pages | Updates dirty 99% of the pages of `accounts` in 10 s (an estimate). An image fits one replica of one release. | No |
| RocksDB | In that commit, 1,200 to 4,700 ns of CPU a row against 360 to 400, and 20 to 60 us a lookup against about 220. Each replica compacts its own files, which must be local. | No |
| Loading history in the background | The released design. It had to predict which steps need old rows, and cannot work for a join, where every step needs some. | Deleted |
| Runs under the existing hash buckets; the shard blocks on a read | Below | Chosen |

The buckets stay, as the write buffer and the cache. Without checkpoints, as in the embedded engine, something must still consolidate, and a join that is probed at every step cannot pay 67 us a lookup.

## What differs from the first version

| Change | Reason | Its own gain |
|---|---|---|
| Column bounds for each part of a chunk log | It skipped nothing. | A `DELETE` by id after 32M transactions stalls 0.07 to 0.12 s instead of 1.5 to 7.4. |
| A position starts with the exchange's hash | With a private hash, every new shard of a rescaling referred to, cached and filtered all parts. | A quarter of the hashes takes at most 5 of over 10 parts in `DeltaTableTest`. The trie's directory now spans only the shard's range, or it would be as many times too large as there are shards. |
| Every large delta table is stored as runs | Frequently probed ones stayed chains, so their restore and heap still grew. | H3. Sparse buckets merge again after an eviction. |
| A range is cached only at its fourth lookup | Loading 4,096 rows costs about six lookups, not the assumed two. | The first 20,000 lookups of a burst on 69M rows: 107 us each and 451 MB, instead of 177 us and 1,171 MB. The next 100,000 take 67 us instead of 49. |
| Long values in parts of their own | Each block had its own copy, which undid the sharing of repeated values. One slice could also put gigabytes of them on the heap. | 200,000 rows that share 100 values of 1 KB write under 60 bytes each, merges included. |
| A block index in the parts of chunk logs; a due run expires in one pass | Expiry in time order alternated between overlapping runs, and read 1 MB for each chunk. An index on another column needs such reads too. | Setting a retention stalled 17.8 s after 32M transactions and 56 s after 65M. Now 9.9 s after 32M, as in build 2bbc5462. |
| Stored columns have lengths | Unpacking all columns made a scan take 3.3 s instead of 1.3, and an unselective `DELETE` 2.4 s instead of 0.8. | On 19M rows, three scans now take 1.5, 1.0 and 0.8 s of CPU, against 1.0, 0.9 and 0.7 in build 2bbc5462. Those were upgraded parts, which cannot skip columns; new ones were not timed again. |
| Checkpoints poll their reads | A merge made the shard wait for the network. | Not measured. |
| Dropped tables and mass deletes hold a lease | The writer listed a dropped table's parts, although its peer's scans may last longer. A delete copied every old chunk to memory. | Memory is bounded in `ChunkLogTest`. |
| A digest of each run | One writer's faulty merge would reach both replicas. | Free: the positions are computed anyway. |
| No cache of open files, no tracking of the page cache | An evicted channel could close under a reader. Reads move to other threads when they are slow instead. | A lookup in 11.5 runs takes 67 us, each `open` included. |

A writer that has missed the confirmation of its base would refer to older runs, which the coordinator does not check. The first version rewrote those. Now that replica restores
instead, so a checkpoint reuses only the parts of its base. No test reaches that path on purpose.

## Measurements

One worker of two shards on four cores; `bench --scale 0.02 --rate 6000`, then twice `--loaded --history 45m`, with a restart after each and three checkpoints before each figure.
Both builds ran at the same time, three times. The machine's load average was 20 to 190, highest in the third run.

| | Transactions | Build 2bbc5462 | With runs |
|---|---|---|---|
| State in memory without undo logs, MB | 0 | 387, 371, 413 | 385, 390, 403 |
| | 16M | 1,675, 1,490, 1,305 | 458, 461, 461 |
| | 32M | 1,489, 1,622, 1,218 | 457, 475, 460 |
| Restore, s | 0 | 2.6, 2.5, 3.5 | 2.5, 2.4, 3.5 |
| | 16M | 5.5, 4.7, 9.1 | 3.7, 2.9, 4.3 |
| | 32M | 6.4, 8.2, 9.7, and `postings` 4.6 to 7.1 s later | 2.8, 3.3, 4.5 |
| Stall of that restart, s | 32M | 11.6, 13.8, 22.0 | 8.8, 13.5, 17.5 |
| Checkpoint files on the log node, MB | 32M | 1,667, 1,800, 1,987 | 833, 828, 983 |
| Worker CPU for the second 16M, s | | 124, 107, 140 | 129, 105, 152 |

The old build's figure at 16M includes pages that the bulk load left; its chunks alone were 0.5 and 1.1 GB. With an empty cache the restore at 32M took 2.4, 3.2 and 4.2 s: with 30 MB of keyed
state and the log node on the same machine, the cache gains nothing. The first version measured 5.8 s with it and 10.2 s without, on separate machines. Most of a restart here is the JVM's start and the replay.

`bench --scale 0.1 --compute-only --threads 1`, alternating: 290,000, 281,000 and 325,000 transactions/s before, and 287,000, 295,000 and 332,000 after.

One delta table alone, 120 checkpoints of 570,000 rows over 3M keys, without a consolidator: 23 MB of memory throughout, 43 to 50 ns to append a row, 173 to 198 ns to checkpoint and merge it,
4.3 bytes stored and 12.8 written. The longest slice took 4.6 ms.

The cost is in cold bursts of lookups. After 16M transactions, moving 1,000 accounts to another branch stalled 0.43 s instead of 0.10, and the first 20,000 took 2.2 s instead of 0.6. The next 20,000 took 0.5 s
in both, and 400,000 took 3.0 s instead of 8.1 (one run, before the fourth-lookup rule).

`OffloadingSimulationTest` passed 390 runs of seeds. Dropping a merge's output fails 4 of its 6 default ones, and trusting the cache's bytes fails all 3 that corrupt it.

## Wrong guesses

- **A scan's filter refers to the stored columns.** Deleted missed updates are stored with one more column in front, so the bounds of the wrong column skipped them. An existing test found that.
- **Skipping rows that no statement matches changes nothing.** The limit on expensive writes counts scanned rows, and replicas skip different runs, so they would have voted differently. Such scans skip nothing (`MeteredScanTest`).
- **A conjunct that is never true excludes a part.** Not if it is NULL and another conjunct fails. Bounds therefore record whether a column has a NULL.
- **Whole parts are a good unit for chunks, because they are read in order.** Expiry is not, as above.
- **Bit-packing is cheap to read.** It halves the stored size, but cost more than the predicate did.

## Limits and next steps

- A manifest lists every part: about 130 stored bytes and an estimated 400 of heap for each MB. At 100 GB in a replica, encoding or decoding it takes 22 to 48 ms of the worker's event loop at each checkpoint.
- There are no Bloom filters, since an account has rows in most large runs. Keyed runs will need them, and a merge rule in which the newest row wins instead of the sum.
- Merges run in slices on the writer's shard threads, because they use its value pool and the operator's consolidator.
- A table of scattered partitions can reuse `Run.selectHashes` for each range, but the trie's directory assumes one range.
- A secondary index fits as a delta table from the value to the chunk's sequence number. A rescaling renumbers chunks, so it would have to translate or rebuild that.
- The first start after an upgrade loads the old chain of a join unpacked, at 8 bytes a column, and returns that memory after its second checkpoint. A worker with 19M postings that was killed 9 MB into the first one restored the old checkpoint again, with equal sums.
