# The Kafka source and the sink at a round trip of 150 ms

**Problem.** At 30 ms a Kafka source read none of a backlog, and at 80 ms it never saved a gap. Every test had used loopback.

## Kafka

| Cause | Change | Rejected |
|---|---|---|
| A watermark takes four round trips, and ran between any two polls of the fetch connection | Another thread fetches it (`WatermarkTracker`). Its end offsets are compared only with positions that have not moved since its request. | Restarting the 100 ms timer afterwards would leave a seventh of the time for reading. |
| The client's receive buffer of 64 KiB limited the TCP window | The kernel sizes it. | |
| A response of 16 MiB could exceed the request timeout in every attempt | A fetch asks for what the last one would have delivered in 2 s, from 256 KiB on. | Shrinking after a timeout costs 10 s and a connection each time. |
| The topic's id was requested after every fetch | Fetch version 13 names the id. Brokers before 3.1 keep the check. | |
| A replica had 500 ms, including the TLS and SCRAM handshakes | 8 s, which no longer delays fetches | |

The backlog was 16 partitions of 1 MB on two brokers, over `sasl_ssl`, behind a device that delays IP packets. The times include connecting, and for
the source also its start by the supervisor and the publication. They were taken on 8 cores of a machine with a load average near 60. The changes were not measured separately.

| Round trip | Default `KafkaConsumer` | Build 2bbc5462 | Now |
|---|---|---|---|
| 30 ms | 6 s | No row after 70 s | 9 s |
| 150 ms | 20, 21, 23 s | Not run | 19, 19, 22 s |

The source still does not fetch while it applies. It opens its connections one after another, which probably dominates these times.

## The sink

A commit took 4 round trips, and 3 more for each changed table. `StatementPipeline` now sends all tables' deletions and insertions together, so a commit takes 4.
`COPY` cannot be pipelined with the JDBC driver, so changes of up to 256 KiB use `INSERT` with one array for each column.
The compare-and-set keeps its own round trip, since statements after a failed one could fail with a misleading error.

One sink of 10 views, the largest with 100,000 rows, behind a proxy with a round trip of 150 ms, in alternating runs on the same machine:

| Time until visible in PostgreSQL | Build 2bbc5462 | Now |
|---|---|---|
| A change of 100 rows that affects all views, median of 7 | 5.8, 5.8, 5.8 s | 1.0, 1.0, 1.0 s |
| The same, maximum | 9.0, 10.3, 9.4 s | 1.1, 1.1, 1.1 s |
| A change of every row | 9.3, 9.1, 7.8 s | 5.1, 4.6, 3.9 s |
| The first snapshot | 22.4, 26.4, 23.1 s | 27.8, 28.3, 26.9 s |

The snapshot is slower, because the [triggers](sink-write-guard.md) take 6 more round trips for each new table.
