# Delivering feeds: latency, storms and failover

This continues [feed-selection.md](feed-selection.md). All runs have 5,000 subscribers and use shared 8-core virtual machines, whose speed
varied twofold. Each figure is one run. "Before" is the build without any of these changes; later builds also have other work on the
workers and on ingest, and only the profiles separate one change from another.

| Setup | Load | Limit |
|---|---|---|
| Five machines, one with both gateways and the load generator | Scale 0.5, 300,000 transactions/s | A link carries 30 to 70 MB/s. |
| One machine | Scale 0.25, 100,000 transactions/s, unless stated | Its cores are nearly full before a storm. |

## Where the gateways' CPU goes

| Both gateways on five machines with TLS, in cores | Before | After | Floor |
|---|---|---|---|
| Socket writes to subscribers | 0.74 | 0.69 | 0.4 is the system calls: one for each event, at 7 to 14 us |
| Routing, merging and encoding | 0.30 | 0.20 | |
| Garbage collection | 0.10 | 0.07 | |
| Ingest, lookups and the event loop | 0.63 | 0.79 | |
| Total | 1.77 | 1.75 | |

So the total did not fall. On one machine the gateways used 1.47 and 1.44 cores, against 1.46 for 0.1.0. The 0.4 cores by which
[they had exceeded 0.1.0](peak-load.md) on 32 cores did not appear on 8, and remain unexplained. The suspected token check cannot be the
cause, because the benchmark has no HTTP feeds; it now runs only after a catalog change anyway. 2,000 lookups/s cost about 0.1 cores, so
batching them was not built.

## What was changed

| Finding | Change | Effect |
|---|---|---|
| One thread flushed all dashboards, for about 20 ms every 250 ms, ahead of the next timestamp's alerts. Their writes and all handshakes shared event loops with producers. | Merged feeds have their own thread and event loops, which also accept connections. Small events go first. | A mean fan-out of 0.4 to 1.9 ms |
| A whole view was decoded, copied and encoded again. | The Java client reads the workers' format. | The 500 feeds of every timestamp take 0.04 cores before their sockets. |
| Dashboards read 220 MB of history on each gateway after 30 s. | The workers sum ranges of up to 4 s, four at a time. | 4 to 8 MB, but about 1.3 core-seconds on the workers for each group, however small |
| The last 3 s of deltas survived each young collection. | Reused buffers, and one delta for a view instead of one for each shard | Pauses of 6 to 21 ms instead of 20 to 57; 1 MB promoted instead of 11 |
| A feed whose queue was smaller than a page of history discarded the rest of it. Three SQL subscribers never caught up, and stalled subscribers shrink every queue. | A feed resumes within its page. SQL feeds share the other feeds' sink. | With a queue of one event, each page is read once. |
| Under overload, groups that never reached the live position kept all catch-up threads. | Time slices | Not measured on a cluster |
| A paused gateway was noticed after 550 ms. | 350 ms on feeds of every timestamp | Their stall on five machines without TLS: 1,136 ms, then 642 ms |

## Results

| Five machines | Before | After |
|---|---|---|
| Reconnection after 30 s, with TLS | 10.5 s | 9.0 s |
| The same without TLS, alternating on quiet hosts | 5.1 s | 3.7, 4.0 s; an earlier build took 6.7 s on busy hosts |
| The others' p99 during 1,000 snapshots | 274 ms with TLS | 116 ms without |
| Alerts' stall when a gateway is killed | 1.9 s with TLS | 0.98 s with TLS, 0.56 s without |
| The same when it is paused, and the other was recently restarted | 3.6 s with TLS | 1.1 s with TLS, 0.64 s without |
| Longest gap of any subscriber in those two faults | 2.0 and 3.8 s with TLS | 1.8 and 2.0 s with TLS, 1.2 and 1.3 s without |

| One machine, alternating | Before | After |
|---|---|---|
| Reconnection | 11.3, 9.0, 11.3 s | 11.0, 13.7, 14.1 s; the first also missed the rate |
| Reconnection, `inventory` at 20,000 transactions/s | 6.1 s | 6.3 s |
| Alerts' stall after a kill, at 50,000 transactions/s | 1.1, 2.3 s | 1.0, 1.1, 0.7 s |
| The same after a pause, with a gateway that is 17 s old | 3.5, 3.7 s | 1.2, 1.0, 1.0 s |
| The others' p99 during 1,000 snapshots, at 75,000 transactions/s | 375, 464, 226 ms | 462, 310, 165, 73 ms |

Without idle cores, a reconnection storm is slower than before. Summing on the workers, where it competes with the steps, is the suspected
cause. JIT compilation is 30% to 47% of the gateways' CPU in a storm. Downstream tables need every timestamp, which is 200 to 300 MB
and took up to 5 s on these links.

## What went wrong

- **A limit on a client's handshakes.** At 128, only 800 feeds connected each second. At 768, later waves waited behind the first one's
  history, and `inventory` reconnected in 10.8 and 10.3 s instead of 7.1 and 5.8. Without a limit ("Remove the client's limit on concurrent
  handshakes"), alerts stalled for up to 3.9 s in a failover. It now applies only to merged feeds that fail over.
- **Many small merged groups.** Each pause in a storm started a group with its own scan, and nine of them took 10.7 s. At most two now run.
- **Two passes over the subscribers.** A feed that closed between them had its buffers released before their reset, which halted the gateway.

## Other interfaces

A temporary client opened the same subscriptions on five machines without TLS. It checked only the order of timestamps.

| | Server-sent events | SQL before | SQL after |
|---|---|---|---|
| Gateway cores | 2.3 | 3.2 | 1.6 |
| From a timestamp to its alert, p50 and p99 | 33, 111 ms | 56, 183 ms | 23, 82 ms |
| The same while 1,050 subscribers do not read | 38, 96 ms | 64, 207 ms | 28, 98 ms |
| Reconnection after 30 s | 10.4 s | Not measured | 13.4 s, of which the client spent 10 s spacing its logins |

The last column had quieter hosts. The text is 155 to 225 MB/s.
A Java client's snapshot of 11.5 million rows took 8.2 and 4.1 s under that load, with the others' p99 at 200 and 295 ms.
