# Filtering feeds on the workers

The load is the treasury's peak with 5,000 subscribers on two gateways. Every figure is a single run unless it says otherwise.
CPU figures are samples of async-profiler, in cores.

## Problem

Each gateway received and decoded every delta of every subscribed view: 4.5 million rows and 34 MB a second. One-core
gateways collapsed, and 5,000 reconnecting subscribers took 11.9 s.

Wrong guess: that this was most of a gateway's CPU. One of the two, at scale 0.1 on a loaded machine, used 1.77 cores:

| Work | Cores | Floor |
|---|---|---|
| 1,000 lookups/s: parsing, binding, thread hand-overs, routing | about 0.5 | Two messages for each |
| Socket writes to subscribers | 0.36 | 0.30 of it is the system call, one for each event |
| Decoding and routing deltas | 0.14 | Follows the selected rows |
| Merging and encoding events | 0.06 | |
| Ingest, waiting and the JVM | the rest | |

So filtering matters for small gateways and for history, and lookups matter for cores. At 200 machines a second cost was
larger than either: with a tree for each gateway, 25 gateways make each worker send 50 messages for each timestamp.

## Options

| Option | Why not |
|---|---|
| Sort or bucket each delta by its first column, so that a gateway skips | All bytes still travel, every shard pays the sort, and it serves only one column. |
| Divide the views among gateways | A feed covers several views, so gateways would relay to each other. |
| Filter in the sink operators | Plans would depend on subscribers, and history would need a second filter. |
| **Filter the encoded deltas after the step** | Chosen. It costs a worker 0.04 cores, and the same code cuts history. |

Only the key column is decoded whole; the other columns have fixed widths and are gathered. Keys travel as hashes, so a
collision adds rows and the gateway's exact filter removes them. Checksums are taken before the filter.

A selection has a version, and an output names the version that it covers, so no message carries keys for each timestamp.
Relays subscribe with the union of their subscribers' selections, which lets all gateways share two trees. With that, 22
one-core gateways served the subscribers of the 200-machine runs.

What went wrong: a relay translated the union's version into each subscriber's on the assumption that versions never decrease.
A part that had arrived early could still complete a later timestamp with an older version, and a new subscriber then missed
rows. The whole-engine simulation had not found it. `SharedTreeTest` found it in its fourth seed.

## Lookups

Binding `SELECT * FROM v WHERE k = 5` took 105 us and parsing it 27 us, with no hot spot: at one lookup a millisecond, all code
is cold. A cache of plans alone would have left the virtual thread, whose hand-overs cost as much. `PointQueries` keeps a
template for the text before the constant and runs without a thread; the 0.33 cores of virtual threads left the profile. While the
workers lag, strict reads also wait up to 10 ms for each other. That gain was not measured by itself. HTTP and the PostgreSQL
protocol still parse and bind each query.

What went wrong: the reply was sent from a future's continuation. If a query on a virtual thread had finished before the event loop
attached it, the loop wrote the end of the result directly, ahead of the pages in its task queue, and the client saw no rows. The
benchmark's final check caught it once, at 750,000 transactions/s. A delay of up to 300 ms injected at that point failed four
of six client tests, and none once the reply was always queued. `ReplyOrderTest` passes each page through the task
queue, as a write from a virtual thread does, and fails without the change.

A review found a second fault. The template was taken from the plan of the first constant. If a plain view had the filter `id = 2`
and the first query asked for `id = 2`, the two predicates merged, and later constants replaced the view's filter and returned rows
outside the view. A template now needs the same plan for two different constants.

## A thousand new snapshots

The storm cost each worker a core for 10 s, and half of that was walking the undo entries of hot rows, which grow with the
snapshot's age. The index now merges a row's entries by column. A view with many keyed subscribers is read once, by a list
of keys, instead of whole or once for each key. Both went in together.

| At scale 1 on a quiet 32-core machine | All live after | The other subscribers |
|---|---|---|
| Before | 5.6 s | p99 319 ms |
| After | 2.4 s; 1.9 s on a busy host | at most 189 ms; 217 ms |

## Reconnecting after 30 s

| Design, at scale 1 on a quiet 32-core machine | All live after |
|---|---|
| Whole views from history | 11.9 s |
| Filtered on the workers | 10.5 s |
| 45 s of history in memory, 8 chunks for a page, later hedging | 12.7 s; all but 8 subscribers in 5.1 s |
| Groups by the rows that they need, a larger queue, a cheaper checker (busy host) | 7.4 s; one gateway in 3.3 s, the other in 6.8 s |

Filtering alone gained little, because CPU was not the limit: pages came from the log nodes one after another, and a hedge after
250 ms doubled the scans. The last eight subscribers were downstream tables with up to 4 MB/s. Each page overflowed their 4 MB
queue, which restarted their catch-up, and the benchmark's own checker made a `BigDecimal` of every cell. Separate groups for
dashboards, a mistake while history was unfiltered, are right now that the groups read different rows.

The goal of 5 s is missed. Both gateways moved 85 to 100 MB of history a second, and the slower one had the largest downstream
tables: 510 MB against 300 MB. The suspect is the gateway's event loop, which
allocates each page twice. That was not confirmed, for lack of a quiet machine.

## Large snapshots and subscribers that stop reading

On a machine with a load average above 100, at scale 0.1 and 20,000 transactions/s, an HTTP snapshot of 2.3 million rows took
7.3 s. At the same time 100 subscribers of a large view never read. All 100 were parked with only their cursor and queue, and
the 200 other subscribers' answers were checked.

## Gateway failover

The longest stall at an alerting service, at scale 1 on the 32-core machine, was 2.0 s before this work. With filtered history it was
918 ms for a pause and 1,008 ms for a kill; with the groups above, 674 ms for a kill.

Pausing a gateway that held all 5,000 subscribers, while the other was 10 s old, stalled them for the whole pause. The cold gateway
was silent for longer than the clients' timeout, so they went back to the paused one with a doubled timeout. A client now stays
while every alternative has just failed. With a 6 s pause on an overloaded machine, the stall fell from 6.4 s to 2.9 s. Warming a
gateway's code before it accepts clients was not built.

## The size of history

History is 114 bytes for each transaction, or 7.5 for each weighted row: 34 MB/s for one copy. A worker spends 0.06 cores
encoding deltas, 0.02 to 0.04 sealing chunks and, if it is the writer, about 0.05 uploading them. Options, on 81 MB of deltas:

| Option | Size | Cost at peak |
|---|---|---|
| One entry for a view and timestamp instead of one for each shard, without checksums (done) | about 1.5% less, by arithmetic | None |
| One block for each delta | 2% less | A buffer for each view |
| The same with dictionaries from 6 rows on | 3% less | |
| LZ4 over a chunk | 19% less | 0.11 cores, and as much again for reads |
| Zstandard level 1 | 30% less | 0.2 cores |

None of the last four is worth its cost while cores are the scarcer resource. What remains is old values and differences of
amounts, which are close to random. Dropping the old values would save about a third, but a reader would then need the view's
state at its cursor.
