# History in immutable runs

## Problem

State was a memory image that a restore rebuilt. On the aged reference cluster a restore took 22 to 41 s and grew with the history,
`postings` was unreadable for another 80 s, and each worker grew by 20 GB an hour ([aged-cluster.md](aged-cluster.md)).

Roofline for one worker of that cluster, which has half of the accounts and seven shards:

| State | Size | Read by steps | Needed before the first step |
|---|---|---|---|
| Keyed rows | 7 GB in memory, 1.1 to 2.2 GB stored | About a million times a second | All: 6 to 11 s from the network at 200 MB/s, and about 4 s of CPU |
| The join's rows of `postings` | Up to 9 GB an hour | 450 random keys a second | None, if a lookup can read them in place |
| `postings` | 13 GB an hour | Never | None |

So the two kinds of history must not be loaded at all, and the keyed rows must come from the local disk.

## Design

- A large chunk log or delta table frees what a complete checkpoint holds, and reads it from that checkpoint's parts.
- A delta table's buckets now use a hash of the content, which is the same on every replica. A capture visits them in order, so each
  checkpoint is a sorted run without a global sort. It needs no copy on write either.
- Merges are tiered, and their progress is in the manifest: the output has the positions below a boundary, and the inputs the rest.
  Either replica continues them. A rescaling shares a run between shards, each with a range of hashes.
- **The shard's thread blocks on a read.** The deferred parts that this replaces had to predict which steps need old rows, in five
  classes, and could not work for a join, where every step needs some. Only scans never block: their page ends early.
- The simulation has to support that. A thread for each compute task made the five tests of `OffloadedStateTest` take 106 s on a
  busy machine. Now a new thread takes over the event loop only when a task blocks. 150 seeds with everything offloaded passed.

## Runs against RocksDB

One shard's join state: 60 intervals of 570,000 rows, 3M accounts and 9 channels, then random lookups from the page cache, each
checked. RocksDB 11.8.1 had universal compaction, LZ4, no write-ahead log, and an account's rows appended by its built-in merge operator.
Three runs of each, side by side on an 8-core virtual machine. The program is not in the repository.

| Cold tier | CPU for a row, ns | Bytes written for a row | Stored | Lookup, us |
|---|---|---|---|---|
| Runs, with the hash table above them | 358-396 | 9.6 | 4.7 | 198-238, in 19 runs |
| RocksDB, one sorted file ingested for each interval | 1,198-1,279 | 21.7-21.8 | 6.0-6.2 | 20-30 |
| RocksDB, write batches | 4,220-4,663 | 27.3 | 6.3 | 57-60 |

RocksDB wins the lookups by far. At one lookup for 590 rows, that is 0.43 ms for runs and 0.76 ms for RocksDB, and the ratio has since
fallen further. Its files would also have to be local before they can be read, and each replica would compact its own. The lookup in
runs was measured while it opened a file for each run, which was a quarter of its time; workers keep them open.

## Each change

`CheckpointBenchmark write DIRECTORY 0.5 7 20` is one worker of the reference cluster with five minutes of history. One run of each on
an 8-core virtual machine, and three restores:

| | Before | With runs and bit-packed rows |
|---|---|---|
| State's growth in 15 s | 92 MB | 15 MB |
| Restore | 7.1, 6.7, 7.6 s, without `postings` | 4.5, 4.5, 4.5 s |
| First checkpoint | 1,120 MB | 753 MB |
| Smallest increment | 185 MB | 140 MB |
| A typical increment, thread-seconds | 0.7-1.3 | 1.6-3.3 |
| CPU of the whole run | 846 s | 821 s |

A checkpoint costs the writer twice the CPU, because it consolidates, sorts and merges. Both replicas save the packing in exchange.
Compute-only speed at scale 0.1 on one thread, alternating: 253,000, 271,000 and 256,000 transactions/s before, and 279,000, 256,000 and
254,000 after.

| Change | Its own gain |
|---|---|
| History by reference | A restore from the log nodes took 9.6 s after 4 minutes at the peak, and 10.4 s after 26 (the latter without traffic). |
| The cache on the worker's disk | In one restart of two replicas, 5.8 s with it and 10.2 s without. |
| Bit-packing | A third of the rows' bytes, above. |
| Presized group indexes, patches by column, nullable numbers | The profile gave them 6%, 18% and up to 9% of a restore. Not measured alone. |
| Bit-packing the chunks, in the checkpoint only | Not measured alone. Doing it in the step would have cost an estimated 2% of both replicas' time. |
| Summaries of undo blocks | Not measured. Scanning undo logs for lookups was 15% of a catch-up. |
| A replay base at every checkpoint | `verify` at 15,000 transactions/s with two full restarts passes, where `AS OF` took up to 19 s. Two reads over SQL still took 10 s. |

## A cluster

Half of the reference cluster: one group of two 8-core workers, six log nodes, scale 0.5 at 150,000 transactions/s with 500 subscribers
and TLS. One run of 35 minutes; the answers at its end were right.

| | After 2 minutes of traffic | After 29 |
|---|---|---|
| Restore from the cache, both workers killed | 5.5 and 6.1 s | 6.6 and 6.2 s |
| Input accepted again, after the kill | 20 s | 22 s |

From minute 8 to minute 23 the writer's resident memory went from 16,863 to 17,157 MB, and its peer's from 14,814 to 15,343 MB: 1.2 and
2.1 GB an hour instead of 20. We did not break that down. New accounts, the views of large debits and delta tables below the threshold
all grow. Lookups in runs took 1.5% of the writer's CPU, and checkpoints 8%.

With a retention of 240 s (`write DIRECTORY 0.05 2 100 240`), the stored size stayed between 188 and 255 MB from minute 5 to minute 25,
and the state between 1,143 and 1,171 MB.

## Wrong guesses

- **A replica that is behind should leave the disk and the network to its replay.** So its cache stayed cold, its lookups waited for the
  disk behind the event loop, and it stayed behind: steps took 33 to 327 ms instead of 11 on one machine (the cause is inferred; another
  machine did not show it). Runs are now warmed whatever the lag, and rows
  leave memory only after that.
- **A replica adopts the newest checkpoint.** One that lags by more than an interval never reaches it, so it never offloaded, spilled,
  and fell further behind. It now picks a checkpoint ahead of it, under a lease on all later ones.
- **A shard can decide by its own threshold whether to take a rescaled log by runs or by chunks.** Two shards with different thresholds
  lost rows. The random plans found that, because every second shard there offloads everything.
- **Only the table holds its rows' values.** The runners-up of `min` and `max` kept handles without references, relying on those of the delta
  table. Offloading freed them, and `max(text)` crashed every worker. "Retain the values that a minimum or maximum caches" fixed it.
- **Hash order would speed up the restore of keyed rows.** Index misses are 14% of its profile. That order would cost the differences
  between keys and make the capture random, so it was not built.

## Keyed rows beyond memory

They still spill by pages ([state-beyond-memory.md](state-beyond-memory.md)). Putting them in runs needs another identity for a row than
its id, on which undo logs, group links and operators' caches rely. `SpillBenchmark DIRECTORY 1 2400 30000 300`, with 13.2 GB in four
shards and 3.6 GB of free memory, single runs:

| Change | Result |
|---|---|
| None | The restore had not ended after 150 s, with two of the four shards still at work. |
| A fair share of the budget for each shard, and grouped tables loaded in passes | Restored in 42 s. Then 14,400 to 15,800 transactions/s at 60,000 reads a second, falling to 7,700 once the row cache evicts. |
| Also index slots by direct reads | Restored in 23 s on the warmer machine, but 12,200 to 12,800, falling to 6,000. Removed by "Read index slots through the page cache again". |

On a cluster of three single-replica workers at scale 3.2, each with 15.4 GB and a budget of 2.2 GB, 30,000 transactions/s ran for 180 s at a
p99 of 199 ms, with right answers. The page cache held the spill files, because the machines' other memory was not taken away in time, and
settlements and lookups were a tenth of the usual. So that run does not show the goal of four times the memory, which remains missed.

Not built: a tier of compressed pages in memory, for which the checkpoint's ratio of 9 to 1 is the bound; and a sequential bulk load, which
needs blind writes in the operators, since each new account also updates three random rows of other tables.
