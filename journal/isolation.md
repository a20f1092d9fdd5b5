# Isolating expensive statements

## Problem

One `SELECT` could kill every worker (`WHERE repeat(note, 100000) = note` interns 2 MB a row, and a shard sweeps its pool only after a
step) or a gateway (a running `string_agg` was checked once for each chunk of 1,024 rows). A join by `LIKE` ignored `statement_timeout`
for 16 s, and four of them held all carrier threads of a 4-core gateway, because virtual threads are never preempted.

## Counting work

| Option | Result |
|---|---|
| The thread's allocated bytes and CPU time | Not available on virtual threads, and allocation counts garbage. |
| A budget parameter | Scalar functions are static methods on `String` and `BigDecimal`; every signature would change. |
| A counter in a `ScopedValue`, with a monitor every 2^18 units | Chosen. A unit is a nanosecond or a byte, so one counter bounds both the time and the memory between checks. Text and long numerics are charged where they are decoded, which covers every linear function at once. |

Reading code does not find the loops without a charge. A temporary watchdog did: it printed the stack of any running thread that had
gone 200 ms without a check, under the random scenarios. Of about 400 samples in 24 seeds, 344 were `new BigDecimal(String)`, which is
quadratic. It stalled the workers for 15 s while it stayed within a page's units. Long numbers are now parsed in halves, and a page also
has a bound on the clock, in case another estimate is as wrong.

## Expensive filters on workers

| Option | Result |
|---|---|
| Refuse them | Refuses queries that PostgreSQL answers. |
| Resume within a range, with a cancel message | One call of a function can take minutes, and cannot be suspended on a shard's thread. |
| Evaluate all text functions on the gateway | `memo LIKE '%x%'` would ship the whole table. |
| Try for 8 ms, and then return the range unfiltered | Chosen. Workers need no cancellation, a hedged read costs a bounded amount, and `ReadPage.appendTo` hides it from readers. |

## Sharing the gateway's cores

A semaphore of cores must be released at every point where a statement blocks, and one forgotten socket write would starve the others.
Statements instead pay for each 2 ms slice afterward, by sleeping. The first version counted at most 10 ms between two checks, to exclude
blocking. With 200 joins that checked rarely, another user's query then had a p99 of 2.2 s. With 100 ms it was 0.5 s.

When 16 sorts grew together, each failed in turn. The largest reservation may now exceed the limit by a sixteenth, so that the others
fail first.

The pool of a query was never swept, because accumulators hold handles without references, so `sum(length(body))` over 900 MB was
refused. Reference counts in accumulators would slow every view. The executor marks their words around a sweep instead, for plans whose
input ends in aggregates.

## Feed filters

Evicting a slow filter from a shared fan-out in the middle of a timestamp needs a rollback of its buffers, and slow filters would still
share some thread. Filtering is linear, so it can follow the fan-out instead: an isolated feed is an ordinary subscriber to the
unfiltered rows. The price is that equal `LIKE` filters no longer share their work, and that their snapshots are filtered on the gateway.

## Long checkpoints

Blobs older than the admission fence, 10 minutes, could not be pinned. Pinning a checkpoint in parts would need a protocol for abandoned
attempts. But the records that a checkpoint will cover are retained until it commits, so the garbage fence now waits for the oldest
record, and pinning is checked against that fence.

## Pauses after large statements

`long_statement` and `many_series` paused a local gateway for 1 to 2 s. The collector's log showed full collections of 1.2 to 2.0 s: ten
nodes on eight cores each got one processor, for which the JVM selects the serial collector. With G1 on all nodes the p99 of
`long_statement` fell from 1,753 to 277 ms (one run of 30 s each). A local gateway now gets at least two processors.
