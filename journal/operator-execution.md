# How operators run

## Problem

The treasury plan has about 210 operators, and a transaction causes about 40 row visits in stateful ones. The budget is
3.6 us per transaction on one thread, so an operator has tens of nanoseconds per row. An idle step must cost almost
nothing, because a cluster runs up to 100 steps per second on every shard.

## Design

Operators push chunks of 1,024 rows depth first, in column arrays from one stack that all operators share. Joins with a
unique right side are bilinear for every join kind, so they process chunks as they arrive, and no stream is materialized
per timestamp unless its consumer must consolidate it. An idle step of the whole plan takes 25 us.

Rejected: running one operator at a time over the whole timestamp. It is simpler to order, but a 15,000-transaction step
would write and read every intermediate stream through main memory, and a 2,000,000-row transaction would hold all of
them at once.

## Measurements

CPU time per treasury transaction, compute only, 15,000 per timestamp unless noted. The machine was a shared 32-core
EPYC virtual machine whose speed drifted by 35% within minutes, so each pair of figures comes from two builds that ran at
the same time. Figures in different rows are not comparable.

| Change | Before | After | Setting |
|---|---|---|---|
| Generated loops for combines | 2,032 ns | 613 ns | all combines, scale 0.1 |
| Generated loops for accumulators | 2,011 ns | 1,328 ns | all aggregates, same run |
| Skip the search for unchanged updates when every changed column is scanned | 133 ns | 16 ns | all scans, same run |
| Update rows in place when the input has a unique key | 264 ns | 138 ns | all top-k, same run |
| The four together | 9,808 ns | 6,903 ns | whole plan, same run |
| Build large accumulator tables at drain time in shared arrays; route and checksum by column | 5,227 ns | 4,809 ns | whole plan, scale 0.2 |
| The same at 1,500 per timestamp | 9,827 ns | 7,681 ns | whole plan, scale 0.2 |
| MIN and MAX as one row per group | 1,014 ns | 624 ns | ordered aggregates, auction workload |
| Top-k partitions in blocks, with batched probes | 460 ns | 353 ns | top-k, same run |
| Encode an exchange's columns once for all destinations | 11.4% | 10.8% | share of CPU, 4 shards |

The state of lookup joins was the largest single gain; see [append-only-join-state.md](append-only-join-state.md).

## Wrong guesses and failures

- **Generic loops would be close to generated ones.** They were up to 3 times slower. C2 gives every short inner loop over a
  row's columns a pre-loop and a post-loop, about 10 ns per row. A loop must either run down a column or have its columns
  unrolled into local variables.
- **A branchless insert would speed up accumulators**, since half of their probes mispredict. Writing each key as a new
  entry first took 13-18 ns per row against 7-14 ns, at 700 to 140,000 groups.
- **JVM flags.** The parallel collector, ZGC, no safepoints in counted loops, AVX2 and less unrolling were all within the
  noise of the default, or slower.
- **Deferring every accumulator.** Tables of up to 2,500 keys are as fast or faster when they are updated at once and
  prefetched (3,892 against 4,243 ns, which is within the noise).
- **Exchanges would gain a tenth.** Their cost is spread over hashing, sorting, gathering, packing and unpacking, and
  sharing the column analysis removed little of it. The change stays because it keeps no buffers between steps.
- **Generated code for every shape.** A view with 1,500 columns exceeded the JVM's 64 KB method limit and made the step
  throw. Rows of more than 64 columns now use generic loops.

## Column loops replace the generated ones

With generated loops a transaction still took 5.8 us against a roofline of 1.28. The largest entries of the profile were the
generated loops that sum a timestamp's rows (11%) and that combine them (5%): 18 and 9 ns per row, where the same machine
runs an indexed addition over a column in 0.4 ns, in C. A row loop mispredicts on each new key and each collision, and checks every
sum for overflow. So both became sequences of short loops over columns, without such branches: `KeyTable` numbers the keys,
and `Sums` adds with plain longs and repeats a chunk exactly if an operand was large. Three generators and their generic
twins are gone; only expressions and the consolidation of stored rows are still generated.

Median step of 15,000 transactions, in ms, with scale 1's branches and counterparties but 3M accounts. Three builds ran at once
on a 4-core virtual machine and exchanged cores twice a second, because one core can be a fifth faster than another for minutes.

| Change | Before | After | Gain |
|---|---|---|---|
| The prefetch instruction, and shorter lookups ([keyed-state.md](keyed-state.md)) | 78.7, 76.4, 70.1 | 73.0, 69.6, 68.5 | 7% |
| Column loops for sums, combines and aggregates, with batched undo entries | 73.0, 69.6, 68.5 | 67.3, 65.1, 64.3 | 7% |
| Sinks checksum before they divide a chunk and encode without copying; updates are applied by column | 62.5, 64.5, 57.9 | 60.7, 59.1, 54.3 | 6% |
| The cache of small keys, `DistinctUpdates`, vectorized predicates, aligned small tables | 60.7, 59.1, 54.3 | 56.7, 57.6, 53.9 | 4% |
| Sorted arrays instead of trees for top-k, at 1,500 transactions per step | 8.67, 8.84 | 8.58, 8.82 | none measurable |

The second and third rows also include other commits of the same hour. Within the fourth, one simultaneous profile gave
1,560 to 1,388 ns for the joins, 352 to 259 for top-k, and 193 to 226 for the filters. So the vectorized predicates gained
nothing in filters; they stay because they replaced a generator, and they also serve combines and sinks. In one run each, the
median step of the auction workload went from 61 to 48 ms, with an unchanged mean, and the inventory's from 164 to 121.

### What the JIT compiler vectorizes

Nanoseconds per word of a cached column of 1,024, on JDK 25 with AVX-512:

| Loop | Time |
|---|---|
| A minimum alone, which the checks for errors and handles used | 1.1 |
| The same test as an OR of shifted words | 0.05 |
| A minimum and a maximum together | 0.08 |
| Multiply and shift, as in a hash | 0.11 to 0.14 |
| A gather by index | 0.33 |

A reduction with a single operation is not vectorized, and nor is a loop over as few as 50 words.

### What gained nothing

- **Chunks of 2,048 or 4,096 rows.** The first two pairs showed 21% and 8%, on fixed cores. With the cores exchanged, 1,024, 2,048
  and 4,096 were within 1% of each other and 512 was 8% slower.
- **Huge pages for small tables**: +3% and -3%. **JVM flags** for less inlining, less unrolling or AVX2: equal or up to 18% slower.
- **Key tables** with 2, 8 or 16 slots per key, with two columns compared per pass, or with a branch for absent keys. Summing large
  tables at once instead of deferring them was 10% slower.
- **The column loops, for keys that are nearly all new**: in a microbenchmark they take 7 to 13 ns per row where the generated loop
  took 5 to 11. They win when keys repeat, with 5 to 9 ns against 9 to 12.
- **Letting tables take turns by chunk**, so that a posting finds its account's joined row cached, took that join only from 547 to 500 ns,
  together with the second and third changes above.

## Recovering the cost of limits

Memory accounting, work budgets and the native value pool made a treasury step about 6% slower. All figures here are for
`bench --scale 0.05 --compute-only --transactions-per-timestamp 1000` on a loaded machine, where separate runs differ by 20%.
So a temporary build had a flag for each change and drew all flags at random every three steps, and the step's CPU time was regressed
on the flags, over three or four runs of 4,000 steps. Flags that controlled nothing measured between -0.55% and +0.14%.

| Change | Step time |
|---|---|
| No prefetching of words whose handles are all among the pool's first 8,192 | -1.2% |
| `CrossingLog` stores and takes its entries in batches | -0.8% |
| Row addresses of one region without lookups, inline keys hashed without a copy, no prefetch before the trie's gather | -0.7% |
| Key tables prefetch from 2,048 slots on, instead of 32,768 | -0.5% |
| Fast paths for the first sort key and for error checks, no sort of one chunk's blocks, flush order stored in the vertex | -0.4% |

The last three are each near the noise. For the total, the old and the new build ran in one JVM and alternated on one core every ten
steps. The new one took 3.9% to 6.5% less CPU time in six runs, in both orders, with a median of 4.4%. Compared in the same way with
release 0.1.0, it still takes 2.9% to 3.7% more in four runs, so the loss was nearer 8%.

These gained nothing:

- **Other prefetching.** Loading slots 32 keys ahead inside the search loop cost 8%, both ends of a row in one loop 2.8%, leaving the
  first load of a row to the key comparison 2.3%, and every fourth line of a page 1%. Blocks of 128 keys changed nothing.
- **Avoiding stores with data-dependent addresses**, on the wrong guess that later loads wait for them: bit masks instead of compaction,
  unrolled sums, scatters and counting sorts, and hashing before consolidation gave -0.3% to +0.9%.
- **Key tables** with branchless insertion, without copies on draining, or comparing only repeated keys: no change. Twice the capacity cost 0.7%.
- **Linear search in top-k**: +0.1%. **Heap copies of the first handles' hashes**: +0.9%. **Batched reference counts**: +0.4%.

`CrossingLog` writes one entry per step and millisecond, so a small scale, whose steps span more time, overstates its cost. Merging entries by
size was not built: replicas' unconsolidated rows may differ, so their keys would too, and either replica may write the next checkpoint increment.

## A third attempt

Builds ran in separate JVMs that took turns every few steps. Equal builds differed by up to 3%. Nanoseconds per transaction, one run of each:

| Change | Operators | Before | After |
|---|---|---|---|
| A lookup join skips right updates of columns that it does not use, and right rows that its filter rejects | The postings' two joins, 8 shards | 552 | 485 |
| | The same on one shard | 591 | 497 |
| A combine stops hashing above 55% distinct rows instead of 75% | Combines, 7 shards | 764 | 698 |
| A top-k reserve of 1/64 of the partition instead of 1/8; 1/32 is in use | Top-k, 7 shards | 317 | 300 |
| Two aggregates by branch share an exchange | Combines, 8 shards | 836 | 796 |

The first change matters more on a worker, where such a lookup may read from disk: a risk score changed the shared index, and so looked up
the postings of five accounts in a join that does not read it.

These gained nothing:

- **One generated loop for hashing and summing**: commit "Sum a timestamp's rows in one generated loop over row-major
  entries". A microbenchmark promised 4.5 ns a row, but repeated the same 32,768 rows, probably few enough for the branch predictor to learn. On
  500,000 rows it took 9 to 17 ns against 8 to 16 for the column loops. Aggregates took 6% less on 8 shards and 11% more on one.
- **Sizes**: chunks of 256 rows cost 19% more. Chunks of 2,048 or 4,096 changed nothing, and nor did join buckets of 512 rows, 8 slots per key, deferring all
  accumulators, or appending without a prefetch. Less slack in small join states cost 13% of the joins' time.
- **Claiming a key table's home slots without a branch** gained under 1%.
- **JVM flags**: more unrolling, forced vectorization, less inlining, no safepoints in loops and other collectors were within 4%. AVX2 with less
  unrolling cost 10% to 16%.

With 50 transactions per shard a step still takes 1.8 ms, about 8 us for each operator. No method has more than 6% of that.

## What remains

The profile is flat. Waiting for prefetches is about 12%, the key tables 16%, appending and consolidating join state 16%, and
sinks 14%. The rest follows the instruction count, and slows by up to half when another virtual machine uses the same core.

Small steps cost more per transaction, because fewer rows share a group and each operator's code and objects are cold: about 1.5
times at 1,500 transactions per step. The first step that brings traffic to a cold process compiles its expressions.
