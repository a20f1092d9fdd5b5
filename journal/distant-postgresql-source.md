# A PostgreSQL source at a distance

**Problem.** At a round trip of 105 ms the source applied 2 transactions/s. Its loop restarted a timer of 100 ms before a synchronous probe, so the next probe was due after one message.

| Option, by reasoning | Verdict |
|---|---|
| Start the interval after the probe | It ends the hang. But at 150 ms the loop would still wait 60% of the time, and each segment of 8,192 changes would cost two more round trips: at most 3,900 transactions/s of 4 updates. |
| Probe and verify on another thread | The verifier, the merger and the writer share their state. It needs locks or a second protocol. |
| **Let one read of the catalog cover every transaction that it sees** | Chosen. |

The invariant only asks for a read of the catalog once the transaction was *visible*, not once it has *arrived*. A backlog is visible long before it arrives, so it needs no round trip at all. As in a group commit, a longer
round trip covers more transactions. The probe and the catalog are one statement, and so have one snapshot, which also makes a boundary of merged transactions one round trip instead of five. While the stream is behind, probes take at
most a sixteenth of the time. On a standby, whose snapshot omits the running transactions, a read covers only the commits before the previous read's LSN. The parts were not measured separately.

**Measured** with `ConnectorThroughputIT#measuresDistantPostgresSource`: 150 ms and a window of 4 MiB in a proxy, PostgreSQL 15, everything on 8 shared cores at a load average of 40 to 70 on 32. Three runs with new data:

| Per second | Source | `psql` or `pg_recvlogical` |
|---|---|---|
| Transactions of 4 updates, a backlog of 200,000 | 39,500; 30,600; 31,400 | 26,600; 21,900; 23,800 |
| Snapshot rows, of 8 million | 405,000; 434,000; 440,000 | 666,000; 671,000; 671,000 |
| Snapshot rows, of 1 million, before a few round trips were removed | 99,000; 114,000; 117,000 | 530,000; 539,000; 535,000 |

The time of `pg_recvlogical` includes about a second for its login, and the source's does not.

**What is left.** A snapshot has a fixed cost of about 7 s at that distance: the lease, two logins, the slot, and the checks, of which each table adds about ten round trips. Below about 4 million narrow rows it
therefore has less than half the rate of a bare `COPY`. I had expected the one part for each timestamp to be the limit; it was not. Batching the checks of all tables would be the next step.
