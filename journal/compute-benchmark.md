# The compute-only benchmark, its peer and the roofline

## Problem

The goal is 4 times the throughput of differential dataflow on the treasury workload, from the SQL as written, which is about
30% of a hand-specialized Java program: 1,284 ns per transaction at scale 1. The first result was 2.1 to 2.9 times with 15,000
transactions per timestamp, and 20% to 25% of that roofline; see "The second round" for the present one. [docs/performance.md](../docs/performance.md) has all runs.

## The peer

We built the hand-written program against differential dataflow 0.23.0 and timely 0.29.0, with link-time optimization, native
instructions and mimalloc. On the 32-core machine it reached 69,000 transactions/s on one thread and 359,000 on eight, close
to the 65,000 and 310,000 to 333,000 that the goal was set from. Both systems emit 14.7 to 14.8 view deltas per transaction.

The comparison favors the peer in three ways. Its input is decoded rows with their old values, so it keeps no base tables; its
text columns are small integers; and it counts its output instead of encoding it. Lockstep also keeps 60 s of undo history.

## Measured cost beside the roofline

Scale 1, one thread, 15,000 transactions per timestamp, from `--profile` in a run at 172,000 transactions/s. The roofline was
measured earlier on a machine of the same kind. Times are nanoseconds per transaction. The shares are from the same profile at
commit 02d1ded, on a machine that was too busy for its absolute times to be comparable.

| Work | Roofline | First version | Share of the time now | Why it is more |
|---|---|---|---|---|
| Decoding, account update, postings table | 135 | 580 | 13% | Decoding, undo log, dirty bits; an index and a row are two cache misses |
| Postings, kept by account | 94 | 590 | 11% | An append, its later consolidation, and a probe of the pre-joined accounts |
| `customer_balance` | 141 | 360 | 6% | Two misses, undo log, encoded output |
| `branch_balance` family | 103 | 500 | 8% | Summed once before the exchange and once in each of two aggregates |
| `branch_flow` family | 130 | 410 | 7% | The same, with an undo entry for each changed sum |
| Counterparty and exposure views | 190 | 740 | 12% | Two top-k operators and a sink each store their own copy of the exposures |
| Balances joined with customers and branches; postings with branches | none | 740 | 11% | The roofline pre-joins both, and handles no change of either |
| Everything else | 491 | 1,900 | 33% | About 130 small operators, the largest under 210 |
| Total | 1,284 | 5,820 | 100% | |

In a sampled profile, loads that miss the cache take about 25% of the time, and the heap hash tables that sum a timestamp's
rows about 12%. [thread-scaling.md](thread-scaling.md) covers the time that several shards lose in waiting.

## What changed the figure

| Step | Configuration | Transactions/s |
|---|---|---|
| First run, all rules but the pre-join | Scale 0.1, 1 thread | 96,000 |
| Pre-joined dimensions ([shared-plan.md](shared-plan.md)) | The same | 121,000 |
| Generated loops ([operator-execution.md](operator-execution.md)) | Scale 1, 8 threads | 496,000 |
| Append-only join state ([append-only-join-state.md](append-only-join-state.md)) | The same | 503,000 and 578,000 |
| Prefaulted memory and narrower postings | The same | 588,000 and 766,000 |
| Shared index, joins without left state | The same | 483,000 to 762,000 in ten runs and 124,000 in one, beside 204,000 to 335,000 for the peer |

These runs were minutes apart on shared hosts, where one binary gave both 197,000 and 335,000 at scale 0.1. Differences under
a third therefore mean nothing here, and the smaller changes were judged by row counts and by single operators' times.

## What failed

- **Page faults set the pace of the first 8-thread runs.** The state grew by 400 bytes per transaction, the background thread
  that touches new pages used a whole core, and the shards waited for 45% of their time. The benchmark now prefaults the growth
  that its warm-up predicts, which brought the wait to about a third.
- **Polling with yields at the barrier.** On 8 cores each stage ended 0.3 ms after its slowest shard, and we blamed parking.
  Polling for 20 ms left that gap as it was; it vanishes on a machine with spare cores. On a busy machine each barrier then
  cost a time slice, so the change was reverted.
- The first check of deltas against queries failed for four TPC-H queries. A global aggregate has a row before any delta, so
  the check has to start from the first snapshot.

## The second round

[operator-execution.md](operator-execution.md) and [keyed-state.md](keyed-state.md) have each change. At 4c50af0, one thread reached
200,000, 261,000 and 253,000 transactions/s on three machines, beside 53,000, 72,000 and 68,000 for the peer: 3.7 times each time.
On the second machine the previous round's code reached 200,000. With 1,500 per timestamp the ratio was 5.1, and on eight
threads 3.2 and 4.0. This time the peer's general dependencies and mimalloc 2.0.9 were Debian 12's, with huge pages, and it was compiled
for x86-64-v4; it was as fast as before. A run of the peer has 3M measured transactions (1.5M on one thread with small timestamps),
and one of Lockstep 6M.

The final series, at 5d162ac on other machines, gave 4.7 and 5.5 times on one thread and 3.3 and 3.5 on eight. We know of no change between
the two commits that explains 4.7 against 3.7, so the six pairs together, 3.7 to 4.9 times with a median of 4.0, are the better estimate.
That is 26% to 46% of the roofline.

Both series used the prefetch instruction through machine code, which was then removed ([keyed-state.md](keyed-state.md)). Without it, at dffad8c
on twelve other machines, the ratios were 3.1 and 5.3 on one thread and 2.8 and 3.0 on eight. The two builds did not alternate, so the
drop is not separated from the difference between machines; it is larger than the 7% that the change had measured by itself.

The operators' times, in ns per transaction, from a run with 8M accounts that both profilers slowed to 4,880:

| Work | Roofline | Before | Now |
|---|---|---|---|
| Postings, kept by account and joined | 94 | 590 | 475 |
| `customer_balance` | 141 | 360 | 270 |
| `branch_flow` family | 130 | 410 | 320 |
| Balances joined with customers and branches; postings with branches | none | 740 | 470 |

The gain is a quarter to a third, not the factor of two that we expected from removing passes. We overestimated cache misses, which
are about a sixth of the time now. The rest is about 190 rows per transaction into operators, at 15 to 20 ns each, where the roofline
fuses each family into one loop.

**A wrong measurement:** for an hour we believed in a gain of 1.7 times, from runs that were minutes apart. The same build gave 168,000 and
350,000 transactions/s on one virtual machine in consecutive runs. Only simultaneous runs that exchange their cores are comparable.

## What would gain most

1. Fewer rows into operators. Thirteen small aggregates each hash every leg, about a tenth of the time; sibling aggregates with
   only text keys could share one finer partial sum.
2. A cheaper left side for joins whose right side almost never changes. Appending and consolidating it is a sixth of the time.
3. Top-k operators and sinks that read an upstream aggregate's state, as joins do.

## Page faults count

The benchmark used to make the memory by which the state would grow resident before it started its timer. Neither the peer nor a worker does that, so the
published ratios of 3.1 (1 thread) and 2.8 (8 threads) were too high. An independent model-run measurement of build 2bbc5462, at scale 1 with 15,000 transactions
per timestamp on a busy Xeon, in thousands of transactions/s:

| Threads | Differential dataflow | With the prefault | Without |
|---|---|---|---|
| 1 | 53 | 124 | 111 |
| 8 | 251, 241, 248 | 651, 610, 649 | 636, 507, 596 |

So the prefault explains about a tenth, and the other machine and build the rest. It is deleted, with the surplus pages and the `mremap` call that only it used.

[small-step-cost.md](small-step-cost.md) has a later comparison at scale 0.25.
