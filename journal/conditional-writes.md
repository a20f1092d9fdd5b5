# Conditional SQL writes

## Problem

0.1.0 acknowledged a SQL write when it was saved, before any worker had seen a row. On a local cluster, an update that matched nothing
reported `UPDATE 1`, an insert replaced its duplicate, and a transfer whose credit overflowed committed its debit and lost the other balance.

## Deciding the outcome

Only the last option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| Preconditions on the values that were read | Two increments of one row conflict, so 64 connections on 8 rows would commit a few transactions per timestamp. |
| Locks at the gateways | Change streams take none, and a paused gateway would hold them. |
| One round, passing a transaction only if it succeeds whichever earlier ones commit | Intervals work for increments, but `balance >= 5` or any other predicate would abort without a cause. |
| Log the statements with their reported counts, and repeat the vote until it is stable | The serial result, so no needless abort and no dependence on the shard count. One round without aborts, and at worst one for each transaction. |

SQL transactions run first in their timestamp, so the vote reads the previous state and never evaluates a change stream. A count that
the client does not wait for needs no prediction, so pgwire defers command tags until it must flush.

Outcomes travel as the delta of a reserved view. A system table would have needed a second path for live delivery. The replay of a single
table for `AS OF` cannot vote, and reads the same history.

## Speed

`benchmarks/transfers.sh`, transactions/s, medians of three alternating runs on a quiet 32-core machine unless noted.

| Step | Case | 0.1.0 | New |
|---|---|---|---|
| The vote alone | No faults; two single runs at a load average above 50 | 1,583 and 1,991 | 959 and 1,095 |
| A tenth of the interval if only synchronous input waits | No faults | 3,051 | 4,364 |
| No strict snapshot for plain updates, and shared lookups | Three nodes killed | 2,408 | 2,131 |
| The same | 4 cores | 2,665 | 1,588 |
| The slack for a recovering replica scaled likewise | Three nodes killed | 2,509 | 3,059 |
| The catalog lease (5fdbd58), with a warm-up of 5 s instead of 10 s | No faults | 3,031 | 3,359 |
| The same | Three nodes killed | 2,583 | 2,825 |

- The third step was not measured by itself, and did not close the gap under faults. The cause was the 60 ms between timestamps while a
  replica catches up.
- On 4 cores it is slower. It was not profiled; the guess is more timestamps and more code for cold JVMs to compile.
- One connection was expected to gain most, and did not in a run of 5 s (44 against 48). That is unexplained.
- Writes got a [lease on the catalog](catalog-lease.md), because they could bind to a table that was already dropped.
  Whether the lead shrank through the lease, the shorter warm-up or other changes was not separated.

One profile of each version, over 10 s on 32 cores at a load average near 80, gave 1,822 transactions/s for 0.1.0 and 1,356 for 3f11b97,
which also ran JFR. So the vote loses whenever CPU is scarce.

| Threads | CPU seconds of 0.1.0 | Of 3f11b97 |
|---|---|---|
| JIT compilers | 8.6 | 13.5 |
| Event loops of all roles | 11.0 | 16.8 |
| SQL sessions | 4.0 | 6.7 |
| Shards | 2.0 | 6.3 |
| All | 31.4 | 51.5 |

No method had 4% of the samples by itself. Prediction took 15% of the gateway's samples, binding 12%, and the vote's rounds 15% of a worker's.
Unused dictionaries of `ColumnCodec` were a quarter of the gateway's sampled allocation, and are now allocated on first use; the gain was not
measured by itself. A cache of bound statements was not tried.

[pacing.md](pacing.md) has the later group commit, which closed most of that gap.

## Expensive expressions

The first version let `WHERE md5(repeat(note, 2000000)) = note` stall all views for 30 to 170 s. Aborting by work units in the vote would make
a replay depend on caches and on the release's cost model. The gateway therefore evaluates statements with unbounded expressions just before
the commit. The `growing_update` scenario then stalls others for 148 ms instead of 8 to 10 s. The limit on growth stays in the vote,
because the size of a result is part of the semantics.

## Overflow and defaults

An overflowed sum is kept in a side table that exists only after an overflow, so the path of an ordinary addition gains two comparisons.
Segments of version 1 still replay with permanent overflows. A default with `now()` is computed by the workers: evaluating it in the gateway
or the client would give a retry other content.
