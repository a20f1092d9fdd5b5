# Scaling with threads

## Problem

Eight threads were about 3 times as fast as one on the treasury workload, and 1.3 to 1.7 times on the others. The benchmark now
reports the mean and the slowest shard's time in each stage. At scale 1 with 15,000 transactions per timestamp, a step took
19.5 ms on an 8-core virtual machine:

| Part | ms |
|---|---|
| Work of the mean shard, which is the roofline for perfect scaling | 12.7 |
| of which exchanges: hashing, sorting, encoding, decoding | 1.5 |
| of which stage 0 | 0.4 |
| Waiting for each stage's slowest shard | 4.2 |
| Twelve barriers, garbage collection, and shards that the JIT's threads preempt | 2.6 |

The mean shard's work was only a fifth above the one-thread cost, so waiting was the larger loss. In the inventory workload,
interning text took a third of all samples, and one shard ran a global top-k while the others waited.

## Changes

The machine's speed drifts by a third within minutes. Each figure compares adjacent runs on 8 threads, in thousands of
transactions per second; a difference under 10% from one or two pairs is not established.

| Change | Workload | Before | After |
|---|---|---|---|
| Operators that feed no exchange run while a shard waits; one barrier per stage | Treasury, scale 1 | 770, 759 | 852 |
| | The same at 1,500 per timestamp | 378 | 373 |
| A pooled value of up to 16 bytes is in its entry, and a column is interned in batches; together with hash buckets for the top-k and with faster probes | Inventory | 194 | 347 |
| Stage 0 uses a small pool of its own; a column of texts is encoded once | Inventory | 318, 276 | 328, 280 |
| | Treasury, scale 0.1 | 1,196, 935 | 1,047, 870 |
| A global top-k first selects on each shard | Treasury, scale 0.25 | 820, 834 | 878, 856 |
| | Inventory, instead of buckets | 328, 349 | 332, 362 |
| Threads park after 10,000 spins instead of 50,000; measured with 2,000 | TPC-H | 31 | 43 |
| | Treasury, scale 0.1, 1,500 per timestamp | 404 | 366 |

**Deferred operators** also serve the workers, where they overlap the network. A shard announces the failure of such an
operator at the next step, because replicas run it at different moments.

**The routing pool** takes a fifth off the inventory's stage 0, but a shard now encodes its own share too. Relative to the
stages that it does not touch, that adds 8% to the treasury's stage 1, or 2% to its step. It stays because it is less code.

**The top-k on each shard** was rejected earlier because its output depends on the shard count. The operator now stores that
output and corrects it after a restore. Hash buckets remain for input that is not hashed.

**Extrema per period** use hash buckets too, because the current period gets all new rows. In the auction workload that
operator held one shard for a sixth of each step. The buckets make it about 80% more expensive in total, which one thread pays
without any gain.

## What failed

- **Wrong guess:** that serialization limited scaling. Exchanges were 12% of the work. Passing arrays within a process would keep
  the hashing, the sorting and the translation of pooled values, so we estimate its gain at 5%, and did not build it.
- **Wrong guess:** that the hottest accounts made stage 1's slowest shard a third slower than the mean. Merging a row's repeated
  updates into one left that gap as it was: 923, 938 and 935 against 832 and 919 at scale 0.25. Removed.
- Packing short runs of text instead of repeating a dictionary in each: 325 and 331 before, 295 and 371 after, at 1,500 per
  timestamp. Removed.
- Yielding while spinning (TPC-H 28), and spinning longer with the JIT's threads at a lower priority (19). While the JIT is busy,
  idle threads must give up their cores.
- The collector's copying took 7% of the inventory's samples, and we blamed the repacking of pool pages. Freed blocks are now
  reused, but each collection still promotes about 40 MB, and no gain was measured.

## Before and after

Commit 59d31a7 and commit 3a73ce6, which also has the faster operators of [operator-execution.md](operator-execution.md), ran
alternately on one machine. Thousands of transactions per second:

| Workload | Threads | Before | After |
|---|---|---|---|
| Inventory | 1 | 93, 91, 99 | 151, 188, 163 |
| | 8 | 171, 189, 170 | 334, 356, 358 |
| Auction | 1 | 418, 427, 534 | 367, 397, 426 |
| | 8 | 784, 951, 906 | 994, 1,101, 1,097 |
| TPC-H | 1 | 22.7, 20.4, 19.6 | 21.5, 23.8, 20.9 |
| | 8 | 24.8, 31.5, 34.7 | 42.7, 49.9, 45.2 |

The auction workload became 7% slower on one thread, by the medians; the buckets of its extrema are the likely cause.

## What remains

[docs/performance.md](../docs/performance.md#threads) has the figures from 8 to 32 threads. With 15,000 transactions per
timestamp, the shards' total work grows from 85 ms on 8 threads to 165 ms on 32. A shard pays about 0.5 ms per step however few
rows it has, its partial sums merge fewer rows, and it sends 31 runs per exchange. One shard also joins all rows of a currency
when its rate changes.

A treasury step has five stages since [small tables are replicated](replicated-tables.md).

## Eight shards on eight cores

With page faults counted, the mean shard worked 10 of a step's 17 ms. Timelines of single steps showed why. An undisturbed step took
11.2 ms, about a quarter of the peer's. In the others, shards resumed 0.5 to 3 ms after a barrier. The page-fault threads took about 70% of a core,
because the state grows by 275 bytes a transaction and these hosts supply each page lazily, and the JIT compiler took 20%.
A ninth runnable thread delays one shard, and with it the stage.

Builds took turns on one machine, with 2M accounts and scale 1's branches and counterparties. Thousands of transactions per second at 15,000 per
timestamp, one run of each:

| Change | Before | After | Verdict |
|---|---|---|---|
| Flush an operator only by the stage that sends its results | 863 | 870 | Kept: in a cluster the postings' join can now overlap an exchange |
| Defer a scan whose rows no stage 1 exchange needs | 867; 844 | 892; 875 | Kept, though 1% slower at 1,500 per timestamp |
| Page-fault threads under `SCHED_IDLE` | 866; 780 | 985; 827 | Rejected: on a busy machine a starved thread would hold up a safepoint or a lock |
| The same under `SCHED_BATCH`; one such thread | 780 | 794; 807 | Within the noise |
| Polling with yields; with short sleeps | 1,003; 866 | 956; 826 | Rejected |
| Pinning the shards; spinning 30 times as long (separate runs) | 820 | 573; 496 | Rejected |

The 1,003 was measured after 16M transactions, when the undo logs had nearly reached their full size.
