# What bounds a replay

## Problem

Once a restore took 5 s from the worker's disk, the replay was more than half of a restart: 14 s for 11 s of log. All figures are from the
reference cluster of [aged-cluster.md](aged-cluster.md) at 300,000 transactions/s, on virtual machines whose speed varies by 20% between runs.

| A step of 25 to 30 ms of input | Time |
|---|---|
| Live, or when all groups replay | 19 ms: 9 of computing and 10 in exchanges |
| One warm replica that finds its neighbors' messages waiting | 13 ms |
| The same, 10 to 25 s after a restore | 16 ms |
| The first step of a new JVM | 900 ms |

So a lone replica replays at twice real time, all groups together at 1.0 to 1.3 times, and the first 4 s of a JVM gain nothing.

## Several timestamps as one step: designed, not built

It needs the feed history after the checkpoint to be durable and listed, a new generation so that no message of a single timestamp is
taken for that of a span, and each change's own timestamp for expiry and `missed_updates`. Conditional writes would end a span. We measured its
ceiling first:

- The backlog after an outage already has steps of 220 ms of input. They took 146 ms on the recovering JVM, which is no better for each
  transaction than the small steps. Even warm, a bulk load runs at only 4.2 times the peak.
- History is uploaded in runs of about 3 s, so the last 3 s of an average 7 s would still replay singly.

That is a gain of about 2.5 s, which a younger checkpoint gives as well.

## The JIT compiler

We first blamed it for a replay at 0.55 times real time. A rig that replayed the same 15.5 s of log after each start showed that C1 alone was
hardly slower: a third of each step waited for cold reads of offloaded runs, which was a bug. One run each, on one worker:

| Option | First 2 s of log | All 15.5 s |
|---|---|---|
| None, first and last run | 5.0 and 3.8 s | 21.5 and 18.5 s |
| Ahead-of-time cache with method profiles, trained on this very replay | 4.1 s | 20.0 s |
| C1 only | 5.8 s | 25.6 s |
| Stay in tier 2 while C2 is busy | 6.0 s | 22.0 s |
| 9 compiler threads, no load feedback | 4.6 s | 21.5 s |
| Less inlining | 5.4 s | 21.8 s |

After that bug was fixed, the same options on two workers were again within the noise.

| Option | Gain | Verdict |
|---|---|---|
| Ahead-of-time cache | A sequencer starts in 1.9 s instead of 3.2, and the first step is about a third shorter. Nothing under ZGC. | Not the default: it needs a training run for each JDK build, and generated operators are not in it. |
| `-XX:InlineSmallCode=600 -XX:FreqInlineSize=60` | C2 works 13 s instead of 35 (three runs each). Restarts took 15.4 and 21.5 s against 17.5 and 20.2, from checkpoints about 3 s older. | Not the default: 8 threads compute 3% slower. It may suit one-core machines. |
| ZGC for `lockstep node`, as in a local cluster | None: a lag of about 95 ms against 75, without huge pages. One run. | G1 stays. |
| Warm spares | At most those 4 s, and only for a spare | Not built. |

## The age of the checkpoint

An interval of 4 s instead of 10 wrote 18.5 MB/s for each group instead of 13.3, and would burden idle clusters for nothing. A replay takes
as long as its steps took, so the coordinator sums their reported times and starts a checkpoint at about 4 s. Many groups keep
their old interval, because their uploads are spread over 8 s.

## Input during an outage

Without a bound on the rate, a bulk load would queue many minutes of work in a short outage. The allowance therefore follows the rate of the
last 10 s. Detecting the outage by the workers' silence was wrong: under overload each long step would add more allowance than it
consumed. The coordinator reports it instead. The cost is that results are fresh later after a lost group, because that now includes the
backlog, which the producers would otherwise still hold.
