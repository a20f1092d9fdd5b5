# Connectors: exactly once without trusting a lease

## Problem

A connector runs on a gateway, which has no disk and can be paused for any time. Its successor must find where to resume,
and the paused gateway may wake up with half a batch in hand.

## Where a source keeps its position

Only the last option was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| In the slot or a consumer group | Not atomic with Lockstep's commit. A PostgreSQL crash also moves a slot backwards. |
| In the producer sequence number | Sequences have no gaps, LSNs and offsets do. A topic that starts at offset 10^9 would need as many empty transactions. |
| A new field in the sequencers' producer table | It changes the Raft state format, and operators could not query it. |
| **A system table, written by each transaction** | Costs one more change for each transaction. One strict read returns the position and the sequence number together. |

Sequence numbers alone were the first guess for excluding a second gateway, and are not enough. Two gateways interleave
Kafka partitions differently, so they give one number different contents. If A pipelines 11-20 and 21-30 while B commits
its own 11-20, A's second segment fits the sequence. So a source has one segment in flight, and builds the next meanwhile.
(The sequencers have since learned to refuse the successors of a conflict, and a source now has up to 8 in flight.)
Each position row carries a random attempt id, so the loser's transactions never pass as a retry of the winner's.

A single slot name has a similar flaw: B drops and recreates the slot while A is about to commit a snapshot from the old
one, and the transactions between the two are lost. Each snapshot attempt therefore first commits a generation, names its
slot after it, and drops only lower generations.

## The sink

A view has no known key, so retractions find their rows through an indexed 128-bit hash, with one `DELETE` and one `COPY`
for each table and transaction. The price is that an update is a delete and an insert. The first version wrote snapshot
pages as they arrived, so a view of over about 6M rows (60 s at the rate below) would have outlasted its readable timestamp
on every attempt. The snapshot is now spooled to a file first; that size has not been run.

## Checks of the tests

| Change to the code | Result |
|---|---|
| No lease: both gateways run every connector all the time; the fault tests with steady traffic instead of pauses | Both pass. Kafka attempts lost 39 sequence conflicts. The PostgreSQL connectors ended each other's sessions, so their sequence and cursor checks never had to refuse anything. |
| No history hold | `PgbenchPipelineIT` fails: the sink's cursor expires while its database is down. |

`lockstep verify` needs each transaction's timestamp and index, which a Kafka producer never learns. `KafkaLedger` instead
checks that at every timestamp of the feed each partition shows exactly a prefix of its committed records.

Its first reference was the producer's acknowledgments, and one run of four lacked 10 acknowledged records.
The broker's log had no commit marker after them (offsets 4609 to 4618): the next transaction's records came
first, the broker was killed, and the abort after its restart covered both. Kafka's own abort index listed them in all
three partitions, so the reference is now what an independent `read_committed` consumer reads.

## Throughput

```sh
./mvnw -pl cli -am verify -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false \
    -Dit.test=ConnectorThroughputIT -Dlockstep.throughput=true
```

One connector drains a backlog on a local cluster with 2 workers. The time runs until a reader sees the checked result, and
for Kafka and the snapshots includes `CREATE` and the connector's start. PostgreSQL runs without fsync. The 32 cores were shared, at a load average of
about 80. The three runs share a cluster, so the first includes JIT compilation. The bottlenecks have not been profiled.

| Connector | Work | Per second, runs 1, 2 and 3 |
|---|---|---|
| Kafka source | 900,000 records of 2 changes, 3 partitions | 78,600; 115,400; 101,900 records |
| PostgreSQL source | Snapshot of 1M rows | 195,300; 286,300; 425,600 rows |
| PostgreSQL source | 200,000 transactions of 4 updates, skewed keys | 28,400; 35,900; 36,100 transactions |
| PostgreSQL sink | Snapshot of 1M rows | 97,700; 115,300; 144,300 rows |
| PostgreSQL sink | 250,000 updated rows | 48,800; 55,900; 60,500 rows |

## Changes that logical replication does not report

The first version documented these as limits, and diverged silently. The second compared the catalog every 5 s;
[postgresql-mirror.md](postgresql-mirror.md) has what replaced it.

| Option | Outcome |
|---|---|
| An event trigger in PostgreSQL | Rejected on paper: it needs a superuser and objects in the user's database. |
| A new snapshot whenever `relfilenode` changes | Rejected on paper: every `TRUNCATE` and `VACUUM FULL` would copy all tables again. |
| Stop the source | Rejected on paper: the catalog cannot tell a harmless statement from a harmful one, so a false alarm must be cheap. |
| **A new snapshot if the file and a copied column's catalog row both changed, or the structure did** | A false alarm costs one snapshot. |

A partition that is attached, written and dropped between two checks leaves no trace in the catalog. pgoutput describes it
directly after its root, so the source also compares those descriptions with the current partitions.

The Kafka consumer does not expose topic ids, so an admin client asks for the id after each poll that returned records.
The throughput above was measured before that request was added.
