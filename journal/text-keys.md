# Text keys, and the cost of other schemas

## Problem

An update by a 16-byte text or UUID key, under a grouped sum and a join, cost 2.3 to 3.2 times one by `bigint`. With `bigint` it takes about 200 ns and
misses the cache six times: a slot and a row in each of three tables. A text key adds three misses (the pool's slot and entry, and the entry of the stored foreign key), a hash, a
comparison and 16 bytes of output. At 20 ns for an overlapped miss the roofline is about 1.5 times.

The profile had 130 ns in the pool's two misses. Its prefetch loops computed addresses and tested for handles between the loads, so few overlapped.

## Changes

Addresses are now computed first and loaded in a loop of plain loads, also for the bytes of longer values. Short values are encoded without the varint
writer. The router, which only hashes and forwards values, uses a pool without an index. These were measured together: thousands of updates per second on 1,000,000 rows,
alternately on one 8-core virtual machine. The later build also has other work of the same hours, which shows in `bigint`.

| Key | 1 thread, before | After | 8 threads, before | After |
|---|---|---|---|---|
| `bigint` | 4,300, 6,126, 3,885 | 6,873, 5,506, 5,249 | 7,528, 6,916 | 7,406, 5,288 |
| Text | 1,804, 2,173, 1,534 | 3,105, 2,676, 2,206 | 3,942, 3,714 | 4,277, 4,669 |
| UUID | 1,518, 1,269, 1,720 | 2,212, 3,002 | 3,691, 3,296 | 4,446, 4,320 |

That is 2.1 times `bigint` on one thread and 1.4 on eight, so the goal of 1.3 is missed. Single runs on another machine gave 1.4 on one thread and 1.8 on four.
Reaching it needs the key's bytes in the table's row, and so a second representation of values in every operator.

## Other schemas

We wrote 30 unrelated views on a ride-hailing schema with UUID and text keys, averages, sums of doubles, windows and text functions. On one thread it went from 17,800, 18,200
and 16,600 transactions/s to 32,600, 32,300 and 33,400. Builds without one change each ran at the same time; the table has their median steps, in ms.

| Build | Three runs | Gain of the change |
|---|---|---|
| Before | 288, 274, 299 | |
| With all changes | 151, 154, 146 | |
| Without `CallCache`, which keeps text and numeric results within a chunk | 162, 153, 160 | 5% |
| With sums of doubles decoded into tree maps | 172, 157, 157 | 7% |
| Without a pool index for each length | 149, 157, 156 | Within the noise |

The rest was not separated; it includes the [sorted joins and the new windows](sorted-joins.md).

The example workloads gained little. These are thousands of transactions per second; the one-thread runs of both builds were simultaneous, and the others alternated.

| Workload | 1 thread, before | After | 8 threads, before | After |
|---|---|---|---|---|
| Inventory | 131, 151, 160 | 166, 160, 215 | 396, 526, 403 | 406, 583, 361 |
| Auction | 439, 373, 478 | 424, 417, 464 | 1,095, 955, 1,457 | **1,005, 843, 1,030** |
| TPC-H, scale factor 1 | 15.8 | 15.7 | 52.3, 48.3, 52.8 | **47.3, 45.6, 49.1** |

### The regression on eight threads

Most of the auction's regression is a change of the benchmark: 5d6bf18 prefaults 2.1 GB outside its timer, and the current build includes those
page faults in its time. We alternated three builds on two 8-core AMD EPYC virtual machines, with `--check-for 0s`, which compares no view with its query.
Thousands of transactions per second:

| Build | First machine | Second machine | Mean | Earlier runs with view checks |
|---|---|---|---|---|
| 5d6bf18 | 1,144, 961, 1,042, 1,025 | 1,170, 1,370, 1,043, 1,068 | 1,103 | 1,159, 1,158 |
| 5d6bf18 without prefaulting | 1,002, 911, 779, 905 | 1,007, 954, 914, 979 | 931 | 1,081, 944, 1,183 |
| Current | 868, 899, 743, 915 | 875, 1,060, 877, 870 | 888 | 1,102, 933, 933 |

Prefaulting accounts for four fifths of the difference between the means. The remaining 5% is smaller than the variation between runs, but the current
build was slower in six of eight pairs, so a small regression is possible. We first suspected deferred flushes, because the median step was longer.
Reverting single changes gained nothing (no view checks):

| Variant | Runs on both machines |
|---|---|
| Current | 967, 875, 946, 1,000 |
| Operators flushed in their own stage | 761, 867, 942, 982 |
| Scans not deferred | 899, 883, 962, 867 |
| "Stop hashing sooner, and keep a smaller top-k reserve" reverted | 879, 878, 1,024 |
| `--disable-rules REPLICATE_TABLES` | 929, 826 |

We did not revert the packed exchange format, the batched pool lookups or the sorted join index. With `--profile`, all operators take 3,653 and 3,038 ns
per transaction, against 3,805 and 3,772 ns in 5d6bf18 without prefaulting, so the operators in total are not slower.

TPC-H at scale factor 1 shows no regression when both builds include page faults: 52.1, 51.3 and 50.4 now, against 48.3 and 50.3 for 5d6bf18 without
prefaulting (no view checks). We had attributed a part of its loss to query 21's new plan.

## What failed

- **An index for each value length.** Interning computed numerics missed the cache in a tenth of the samples, and we expected a small index of their own to stay cached. It does not
  survive the rest of a step. "Keep one value index for all lengths" removes it.
- **Eight threads.** We looked for skew in the auction workload and found the operators balanced. In a run on 8 cores the JIT compiler had as many samples as all steps together, so
  runs of this length do not show how the engine scales.

## What remains

In TPC-H, a quarter of the time is under lookups in append-only join state, because each new or deleted order scans a bucket in six joins. In the inventory, reference counts are an eighth.
Top-k, windows and `string_agg` over many small partitions take 1 to 2 us for a change, since they rebuild a partition's summary each time.
