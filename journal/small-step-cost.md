# The cost of small steps

## Problem

The peak load takes 8.5 to 9.2 cores against a goal of 6, and a shard there gets 1,500 transactions per step. We looked for local changes
that make such a step cheaper. In a first series none gained more than the noise; [the second](#a-second-series) made four small changes. The figures of the first are of commit f1621221, or for the routing experiment a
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

The last is the simplest, and also frees the shards during checkpoints.

## A second series

It started from commit fd93a5f2, and first measured the peak load by thread. Each column is one run of `bench --scale 1 --duration 40s` on a 32-core virtual machine by itself, in cores.

| | Default | Default | G1 | Inlining 700 and 100 | G1, AVX2, `InlineSmallCode=1000` | Default, no settlements or lookups |
|---|---|---|---|---|---|---|
| Wait for the host, s | 91 | 6 | 17 | 4 | 2 | 28 |
| Shards | 5.74 | 5.34 | 5.60 | 5.31 | 5.51 | 6.31 |
| Optimizing compilers of all nodes | 0.41 | 0.42 | 0.40 | 0.16 | 0.30 | 0.45 |
| All servers | 10.96 | 9.23 | 9.55 | 9.19 | 9.21 | 10.43 |
| Visible p99, ms | 143 | 99 | 109 | 107 | 118 | 125 |

In the quiet default run, the gateways' socket threads took 1.04 cores, 0.58 of them in the kernel; their event loops 0.37 and their fan-out 0.30; the workers' event loops 0.42 and the history's
compression 0.17; the log nodes 0.59 and the sequencers 0.59. **So 3.9 cores are outside the shards, and 6 cores need shards at 3.5 µs per transaction instead of 8.9.** One shard with 15,000 transactions per step and 2,400,000
accounts takes 3.4 µs.

**The latency peaks every 500 ms, when an exchange rate changes**, also without settlements. The slowest transaction of such a step takes 105 to 140 ms, and those steps delay about a tenth of all transactions. We had blamed
settlements and checkpoints. One shard joins all counterparties of the currency, all shards update three views of each, and each gateway decodes and encodes up to 40,000 updates.

### Method

Each variant was a process with scale 1's branches and counterparties and 2,400,000 accounts, which ran all its shards on one thread. The processes took turns on the same input, and their output checksums agreed. A figure is the median
ratio of that thread's CPU time over 16 to 60 turns, from one run, at a load average of 40 to 190. A build compared with itself gave -1.3%. The treasury had 6 shards and 9,000 transactions per step, and the auction 8 and 15,000.

### Changes

| Change | Its own gain |
|---|---|
| `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150` for every process | The compilers take 26% less time, and 33% less with one shard. The steps take 2.6% and 2.5% less, which is near the noise. With 700 and 100, the compilers gain 36% and 44%, and the steps nothing. |
| A bucket with one large group is split down to that group in one pass. Each of up to 32 levels had hashed and moved all its rows. | Auction: 8% less CPU time, and the slowest shards of the stages take 6.7 instead of 7.8 ms together. That run had the next change too, but splitting was 7% of the profile before. |
| A changed right row of a join meets the consolidated left rows of a large group. They had about two versions each from the bucket's slack, and checkpoint marks and runs add more. | With checkpoints, the slowest shard's first stage in the slowest 6% of the steps takes 5.5 instead of 7.1 ms; in other steps 1.9 to 2.0. The total changed by -1.7%, which is noise. |
| A gateway first routes and delivers the small deltas of a timestamp. It had decoded all views before the first event. | Not measured by itself. It can save a subscriber at most the routing of the other views, which is two fifths of the fan-out's CPU time. |

### What gained nothing

| Attempt | CPU time |
|---|---|
| Loading the 100 heap objects of each operator in one loop before its first chunk of a step; 8 shards, 1,500 transactions per step | +2% |
| Huge pages for the C heap, which holds the small tables | -1% |
| `-XX:ObjectAlignmentInBytes=64`, which aligns all columns alike | +8% |
| `-XX:UseAVX=2`; `-XX:MaxVectorSize=32`; `-XX:LoopMaxUnroll=8` | +6%; +1%; +1% |
| A young generation of 8 MB, which fits the cache | +1% |
| No vectorization, which bounds what it gains today | +16% |
| A heap without huge pages | +5% |
| ZGC, whose heap had none | +10% |

**Wrong guesses.** A step of 187 transactions takes a shard 2.3 ms, and its profile is full of first accesses to operators' objects, but loading those ahead gained nothing. ZGC's 10% did not show in the
cluster above, where G1's shards were no faster, so the collector stays. For some minutes ZGC seemed to change the output checksum; a warning on standard output had shifted the replies of that process by one turn.

### Why 8 threads scale badly

| Treasury | CPU time per transaction, ns |
|---|---|
| 1 shard, 15,000 per step | 3,400 |
| 1 shard, 9,000 per step | 3,750 |
| 6 shards, 9,000 per step | 4,200 to 5,400 |
| 8 shards, 1,500 per step | 13,000 to 15,000 |

These are separate runs on a busy machine. More shards add the exchanges, 700 ns, and each sums fewer rows per key before them, which adds 440 ns to the combines. Each also pays for 217 operators and 250 views
at every step. The slowest shards of the stages then take a quarter longer than the mean ones. In the auction workload they take half longer, and in the inventory workload two fifths, because one shard has the hot product. A seventh
of the inventory's time interns text keys, at the router and again after each exchange. TPC-H was not profiled.

### Beside the peer at scale 1

[performance.md](../docs/performance.md#view-maintenance-alone) has the runs of d9a66115. The ratio on one thread rose from 2.1 for 2bbc5462 to 4.9, but that compares a Xeon with an EPYC; these four changes explain a few
percent of it at most. The first run of the peer on 8 threads shared its cores with a starved run of an abandoned series, so its ratio of 3.9 is too high. That series had only a lower niceness, which does nothing
against other sessions where Linux schedules by session: the peer reached 32,000 transactions/s in it.

### Against earlier builds

`bench --scale 1 --duration 60s` ran alternately on one 32-core machine. Each cell lists three runs in order, and every check held. The comparison spans all changes between the two commits.

| | 2bbc5462 | 084dbe18 |
|---|---|---|
| Withheld CPU time, s | 419, 62, 5 | 22, 2, 2 |
| Server cores | 11.93, 11.11, 11.00 | 9.02, 8.88, 8.64 |
| of which workers | 7.67, 7.43, 7.42 | 6.12, 6.00, 5.86 |
| gateways | 2.65, 2.13, 2.11 | 1.81, 1.78, 1.72 |
| Visible p50, ms | 94, 57, 57 | 52, 54, 50 |
| Visible p99, ms | 316, 217, 141 | 127, 148, 97 |
| Maximum, ms | 470, 379, 235 | 277, 231, 149 |
| Longest stall, ms | 236, 145, 104 | 131, 84, 96 |

The host disturbed the old build's first two runs. Against its third, the new build uses 18 to 21% fewer cores, and its p99 is lower in two runs of three. **The four changes above are not distinguishable here:** 2e31b79e had
8.5 to 9.2 cores and 117 to 138 ms on another machine. The mean stages of the third run, in ms: batch 13.8, log write 4.1, sequencer queue 5.0, commit 2.7, input 0.9, compute 15.9, output 1.9, seal 2.2, fan-out 5.1. The run with 148 ms had log
writes of 8.2 ms. At capacity the log writes took 85 ms with 6 shards and 111 with 12, whose steps took only 67 ms, so the one disk is the likely limit there.

`bench --compute-only --scale 0.1 --threads 1 --transaction-count 3000000` ran for e370ec1a and d9a66115 at the same time, at a load average of 110: 205, 185 and 191 against 261, 222 and 264 thousand transactions/s, or 1.2 to 1.4 times
as many. The cluster was not compared with that commit again.

### Next

- **Join a small table on every shard.** That removes the serial part of a rate change, and five of the exchange operators. Until then, the left side of that join passes the 4 MB from which it is read from runs, so a change decodes several
  versions of each row. Keeping it in memory would save an estimated 4 ms of such a step.
- **Checkpoint slices take 15 to 21% of the shards' time in the replica that writes**, in three profiles of separate machines, and merges of runs are half of that. Their profile is flat too; no method has over a tenth.
  Another thread would not save that CPU time, but would raise the capacity.
- No operator has over a tenth of a step, and no method but the prefetch loads over 3.3%. The candidates above remain, and all of them together would not reach 6 cores.
