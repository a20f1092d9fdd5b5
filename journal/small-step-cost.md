# The cost of small steps: attempts that gained nothing

## Problem

The peak load takes 8.5 to 9.2 cores against a goal of 6, and a shard there gets 1,500 transactions per step. We looked for local changes
that make such a step cheaper. None gained more than the noise, so the engine is unchanged. All figures are of commit f1621221, or for the routing experiment a
later one, on 8 cores of a shared AMD EPYC virtual machine with a load average of 10 to 80.

## Beside the peer

`bench --compute-only --scale 0.25`, in thousands of transactions/s. The runs on 8 threads alternated and measured 3,000,000 transactions. Those on
one thread started together and measured 1,500,000. Every check held, and both systems emitted the same number of deltas to within 0.3%. Scale 1, which the goal names, was not run.

| Threads | Transactions per timestamp | Differential dataflow 0.23 | Lockstep | Ratio | Lockstep with less inlining |
|---|---|---|---|---|---|
| 1 | 15,000 | 108, 80 | 394, 311 | 3.6, 3.9 | 374, 323 |
| 1 | 1,500 | 36, 41 | 262, 196 | 7.3, 4.8 | 185, 189 |
| 8 | 15,000 | 349, 367, 390 | 812, 924, 856 | 2.3, 2.5, 2.2 | 691, 953, 714 |
| 8 | 1,500 | 122, 123, 136 | 281, 400, 326 | 2.3, 3.3, 2.4 | 276, 367, 275 |

So most of the gap is in thread scaling: 8 threads are about 2.4 and 1.4 times as fast as one, and the peer's about 3.9 and 3.2 times. The
compiler's threads and other processes competed for the same 8 cores.

## Where the time goes

With 6 shards and 9,000 transactions per step, a transaction takes 7,200 ns: joins 1,510, aggregates 980, combines 840, sinks 780, exchanges 720, top-k 350, other operators 660,
and about 1,400 outside the operators. In a sampled profile, prefetch loads have 12%, and no other method over 3.1%.

Two profiles of local clusters at scale 0.1, one run each:

- **100,000 transactions/s.** The JIT compilers took 12% of all servers' CPU time, 50 to 72 s after the traffic began. Socket writes and the
  event loops' own polling took 39% of the gateways'.
- **Saturated, one worker of 4 shards.** Checkpoint slices took 15% of the shards' time, and three quarters of that wrote runs. `RunSetWriter.countRetractions` alone was a quarter of the slices.

## Attempts

Each variant was a process with scale 1's branches and counterparties and 3,200,000 accounts, and 4 shards with 1,500 transactions each. The processes took turns of five steps on the same
input, and their output checksums agreed. A figure is the median ratio of the shards' CPU time over 30 to 60 turns, from one run. No run compared a build with itself; we take 3% as the noise.

| Change | CPU time |
|---|---|
| Prefetch each cache line of a row once, from a list of distinct lines | +1% |
| Rewrite join buckets less often: after a futile rewrite, and with twice the slack | +3% |
| A predictable branch for known words in a column's dictionary | +2% |
| Sum in a key table only from 8 rows per key on, instead of 3 | +4% |
| Route up to 8 consecutive segments as one; 96 segments and 9,000 transactions per step, on 6 and 12 shards | -1%, -2% |
| `-XX:SuperWordAutomaticAlignment=0` | -2% |
| No safepoints in counted loops | +1% |
| `-XX:LoopMaxUnroll=4` | +15% |
| Less inlining: `-XX:InlineSmallCode=700 -XX:FreqInlineSize=100` | -2%, but slower in 8 of the 10 runs above |
| The parallel collector instead of G1 | -3% |
| ZGC instead of G1 | +8% |

Merged routing took 7 to 14% off stage 0, which is a twentieth of a step. [exchange-format.md](exchange-format.md) had already rejected it. Less inlining
shortened the initial load on 8 threads in all six pairs, by 6 to 31%, so it may help a cold replay; that was not measured.

**Wrong guesses:** that second loads of one cache line were a large part of the prefetching, and that the headers of small shares were 4 to 7% of a step.

The limit of 6 shards in a local cluster stays. The same input took 6,000 ns per transaction on 6 shards and 7,700 on 12, although the latter shared 8 cores.

## Not built

These attempts do not show that the goals are out of reach, because no structural change was tried. The shares are of a step on 6 shards, and bound each gain.

| Candidate | Share |
|---|---|
| A cheaper left side for lookup joins: appending and consolidating it | 10% |
| Partial sums that stay unpacked within one process, with one value pool for short texts | All exchanges: 10% |
| One generated loop for sibling filters and combines | 15% |
| The pre-joined columns in the row of `accounts`, which saves the balance changes one probe | 3% |
| Top-k operators and sinks that read their aggregate's state | 8% |
| Writing runs on another thread than the shard's | 11% at saturation |

The last is the simplest, and also frees the shards during checkpoints. ZGC's 8% deserves a repeat: an earlier comparison found it 2 to 6% faster, and its heap had no huge pages here.
