# The Kafka sink

## The problem

Alerts could reach Kafka only through a program of the user's. A Kafka transaction makes a write exactly once, but not atomic for its readers: a consumer gets the partitions
independently, and never sees the commit markers.

## How a consumer finds the end of a timestamp

| Option | Verdict |
|---|---|
| One record for each timestamp | A settlement of 200,000 rows exceeds any record limit. |
| A marker record in every partition | Each consumer, also one that only wants alerts, must filter them, and an idle sink writes to every partition. |
| A count in a second topic, as Debezium has | Needs no flush before the commit. But the consumer must buffer and count by timestamp, and after a restore two snapshots can share one. |
| **Offset ranges in a second topic** | Chosen. A commit takes three round trips instead of two. The consumer knows exactly what to read, and the sink notices a data topic that has lost records. |

The PostgreSQL sink consolidates all timestamps of a commit. This one keeps them apart, since an alert that lasts for one timestamp would otherwise depend on the brokers' latency.

## Fencing

The transactional id depends on the topic alone, so the brokers order the writers of all clusters. But `initTransactions` fences unconditionally: a sink that is refused would abort the owner's
transaction at each retry. The sink therefore reads the owner before it fences, and again afterwards.

The second read must include every earlier commit. An end offset may come from a deposed leader, and the last stable offset can precede a commit whose marker is in flight. The sink instead sends a record, aborts it,
and reads up to its offset. Afterwards each progress record must be two offsets after the previous one, which is the compare-and-set that notices restored brokers.

`Sink` and `SinkOwnership` are shared with the PostgreSQL sink, so both treat restores, copies and view errors alike.
