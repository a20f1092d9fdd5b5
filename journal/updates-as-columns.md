# Updates as old and new columns, and what bounds a step

## Problem

At the peak load a shard gets about 1,000 transactions per step, and 217 operators receive 248 rows for each. A worker spent about 12 us on a
transaction, where hand-specialized Java needs 1.3. The goal was half of that. **We gained 10% to 18%.**

## Method

Builds ran in one JVM, each with its own class loader, and took turns on one thread every 30,000 transactions. We compared thread CPU time, and the
sum of all output checksums after every turn. The data had scale 1's branches, counterparties and rate, but 2M accounts. "3 x 1,000" means three shards with
1,000 transactions each per step. The machine was a busy Xeon, on which the old build took 5.7 to 8.0 us. Equal builds differed by up to 2%, and the same pair
of builds by up to 4% between runs, so smaller gains rest on single operators' times. Each figure is one run.

## Where the time goes

At 3 x 1,000: joins 17%, aggregates 16%, sinks 16%, exchanges 12%, combines 12%, top-k 7%, filters 4%, and 14% outside the operators. The largest operator has 6%,
and loads that miss the cache 8%. A transaction took 3.8 us at 1 x 15,000, 6.5 at 3 x 1,000 and 22.6 at 3 x 50, so a shard pays about 0.8 ms for any step.

To separate cold caches from instructions, we ran four kernels three times in a row where the plan calls them. Nanoseconds per row:

| Kernel | First call | Third call |
|---|---|---|
| Finding repeated keys | 7.3 to 11.0 | 6.1 to 9.1 |
| A filter's predicate | 2.4 | 1.2 |
| Gathering one column, which takes 0.23 in C from the first-level cache | 0.70 | 0.60 |
| Encoding an update | 26 | 15 to 17 |

Perfect caches would thus save 15% to 50% of a kernel. The rest is about 1 ns for each scalar pass over a column. A row that is exchanged, aggregated and published takes about 115 ns.

## Changes

| Change | Operators, ns per transaction | Step |
|---|---|---|
| `UpdateBatch`: an update is an old and a new column, and an unchanged column is one array. Tables, aggregates, filters, combines and sinks pass it on | The two largest routed sinks 80 to 52, and 141 to 108 | -6% with the next two rows |
| An accumulator buffers its rows, and `RepeatedKeys` finds the repeated ones without branches | Aggregates 940 to 792 | |
| A top-k stores an update beyond its partition's bound without visiting the partition | Top-k 394 to 323 | |
| A lookup join drops right updates of columns that only other joins read | The postings' join 410 to 334 | -2% |
| A combine before an aggregate stops hashing above 55% distinct rows instead of 75% | Combines 830 to 754, exchanges 863 to 899 | -2% with the next two rows |
| A top-k reserve of 1/32 of the partition instead of 1/8 | Top-k 418 to 372 | |
| A dictionary encoder without a branch for new words | Sinks 1,018 to 990 | |
| Outer and semi joins, and joins that store their left rows, pass updates on | Sinks 917 to 874 | -1% to -3% |
| Counters in one register for up to four shards, shared constant columns, a presized buffer | Exchanges 718 to 708, filters 248 to 233, temporal filter 104 to 84 | -1% |
| `KeyTable` again, for accumulators with few keys (at 1 x 1,500 and 1 x 15,000) | Aggregates 1,068 to 996 | -4% |

Together with the [text keys](text-keys.md) and the filters in [joins](sorted-joins.md), the CPU time is 0.82 of the old at 1 x 1,500, 0.89 at 1 x 15,000 and 0.89 at 3 x 1,000.
The inventory workload takes 0.87 and 0.96, and the auction 1.00 twice. **TPC-H takes 1.04, 1.05 and 1.05**, of which a sorted join in query 15 explains a point; its profile shows no other single cause.
A settlement on one shard takes 78 to 102 ms against 78 to 94.

On an idle EPYC at scale 1 with 8 threads, three alternating pairs gave these thousands of transactions/s. The new build had the packed exchange, and lacked the table's last two rows.
The host's other tenants delayed the old build's runs more, so its best run is the fair one.

| Per timestamp | f467376d | New |
|---|---|---|
| 15,000 | 859, 554, 728 | 995, 1,019, 981 |
| 1,500 | 433, 472, 368 | 511, 472, 491 |

## Wrong guesses and failures

- **We expected 15% from `UpdateBatch`**, because it halves the rows. Filters gained nothing: their predicates read the changed column, and unchanged columns had cost only vectorized passes.
- **We deleted `KeyTable`, and had to restore it.** In a microbenchmark with 6%, 29% and 82% distinct keys it takes 8.6, 13.9 and 15.6 ns per row, and `RepeatedKeys` 9.8, 9.3 and 9.8. In the plan,
  though, a combine with few keys went from 12 to 24 ns. On the EPYC that cancelled all gains of one thread (300, 237, 327 against 291, 289, 256), and a settlement took 92 to 163 ms instead of 75 to 91.
  Three shards on the Xeon had hidden it. The repair was measured only on the Xeon.
- **The 55% threshold for every combine** let rows that cancel reach two joins of TPC-H query 21, which got 4.1 rows per transaction instead of 2.4.
- **One fused loop that hashes, compares and sums**, as generated code would, took 5.4, 10.2 and 11.3 ns in that microbenchmark, and 6.1, 7.7 and 9.8 without branches. That would save under 2% of a step.
- **Chunks of 4,096 rows, and padding scratch columns against 4 KB aliasing**: within 2%. **Forbidding the JIT to inline 30 groups of kernels**: 2%, and 8% less compilation time.
  **Less unrolling, 64-byte object alignment, no safepoints in loops**: +12%, +8% and -1%, in separate JVMs.
- **Two to three times the slack before a join's bucket is consolidated**: -3% at 1 x 15,000 and nothing at 3 x 1,000, for 5% more memory. A short run only defers that work, so it was reverted.

## Not built

| Idea | Why |
|---|---|
| One loop or aggregate for sibling filters and combines | All filters are 4% of a step. The sibling aggregates differ in their keys, and by our estimate their union has nearly as many groups as a step has rows. |
| Top-k and sinks that read an upstream aggregate | 23 of the 34 sinks already do. Storing the rows of the others and of all top-k operators is under 3%, and a top-k's partition is not a key of its aggregate. |
| One copy of `accounts` | The second copy finds a customer's accounts, and the third lets a posting be stored in one join instead of two, which [gains 1.5 times](shared-plan.md). Dropping them saves memory and costs time. |
| More threads for a large step | A shard's pool, allocator, scratch arrays and heap ledger have one owner, and every operator uses all four. More shards do the same safely, at 0.8 ms of CPU time for each shard and step. |

## What remains

The number of rows per shard and step matters more than anything above: a factor of 1.7 between 3 x 1,000 and 1 x 15,000. Within the operators, only removing passes can give a large gain. That means
generated code from an exchange through its aggregate to the encoded delta, over groups that are indexed by dense codes, as the hand-specialized program has.

In one profile of an overloaded worker, 50 to 80 s after its start, the JIT compiler took a third of the CPU time. Of the shards' time, checkpoints took 12%, and lookups that scanned undo logs 14%.
