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

## What remains

The profile is flat: no method has more than 9%, and cache misses in probes and appends are about a quarter. The first
step that brings traffic to a cold process takes 350-500 ms, to compile its loops. A settlement of 200,000
rows takes 80-90 ms on 4 threads at scale 0.1, against 45 ms on one for hand-written code.
