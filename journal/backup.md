# Backup and restore

The loss of the sequencers' disks was final. The goal: an archive at most 5 s behind that raises p99 by at most a tenth, and a restore to any archived timestamp on any number of nodes.

## What is archived

| Option | For | Against |
|---|---|---|
| Table scans at one timestamp | Independent of formats | Not incremental, every view backfills, no cursor survives |
| Raft commands, as first planned | They determine the whole state | Raft drops them every 3,000 entries, so each restart would make a gap unless a second copy joined the snapshot. A replay depends on local state: `mayHaveInputAfter` reads the truncation point. A standby would have to filter the commands about nodes. |
| Timestamp records, built | They are outcomes, already retained for 10 minutes under the same leases as their input. Restore and standby share one import. | What else changes the state needs its own path: retired producer ids, epochs, view failures, seals |

The first two were rejected on paper. The price of the third came within the hour: pools began to derive a barrier from catalog changes in the commit path only, and a standby then refused the cursors of
moved views, in 8 of 39 seeds. Both paths now share that method. Open producer epochs are not archived, since a new incarnation ends them anyway.

## Where the writer runs

The sequencers' leader is on the path of every commit, and a gateway on that of its clients. One slow log node delays nobody, so the writer runs there, on an event loop of its own. The leader elects it in memory.
That needs no consensus, because the next segment is a conditional create, so a second writer only wastes a pack. The code blocks instead of chaining futures. It takes its threads from the environment, so the simulation still runs it.

An earlier attempt, efaaa075, had no lease and copied rounds until one was complete, which never ends under enough writes. Leases fix that, but must not stop the cluster, so the leader ends them when space is short.
The first threshold, an eighth of the disk, was wrong: log nodes refuse input already at a quarter of their stored bytes.

## Packs

A pack for each 4 MB keeps the number of requests small, but a run lives for days and its neighbors for minutes. Keeping a pack while any blob is live would keep nearly all of them forever. A base therefore reuses a pack only while half
of it is live, which bounds the space and a restore's reads at twice the state, and needs no ranged reads. Segments were 12 MB beside 20 MB of input in a run at 5,000 transactions/s, so they are deflated: at most 1 MB beside 40 MB at 20,000.

## Installing a state

The new cluster begins without an epoch, so no node learns an identity that the import would replace. Blobs go first, then the snapshot in staged chunks, and gateways get no catalog until the checksum has matched.
One command then begins the incarnation together with the first catalog change, so no crash can leave a primary with the wrong password or half-resumed connectors.
Imported blobs carry the original's uptime, and a log node with a blob from the future counts as foreign, so the importer raises the uptime first.

## Measurements

Treasury at scale 0.01, 20,000 transactions/s for 28 s, a directory on the same disk, 8 cores of a machine with a load average of 27 to 50. The runs alternated, and the load generator checked the answers.

| | Without an archive | With |
|---|---|---|
| Visible p99, ms | 36.7, 35.3, 34.4 | 39.1, 39.1, 32.3 |
| Log nodes' cores | 0.23, 0.25, 0.22 | 0.33, 0.28, 0.22 |
| Workers' cores, which the archive does not use | 1.35, 1.42, 1.44 | 2.04, 1.47, 1.07 |
| Lag, median and maximum, s | | 0.6 and 1.2, 1.0 and 1.5, 0.5 and 1.1 |
| Restore on 4 workers instead of 2, s | | 26.3, 36.5, 24.5 |

The cost is below this machine's noise, and no run included the copy of a large base. In the first restore, copying 57 MB took 1 s; the rest is process starts and a replay of the whole run on cold JVMs. So the base interval, not the store, sets
the restore time of a small cluster. Nothing was measured at the peak load or on an aged cluster.

## A mismatch that was the test's

One seed's restore contradicted the seal. The checksums diverged exactly at a view's activation. Each simulated cluster drew its own `backfillRowsPerStep`, 512 and 8,192, and that value decides which small backfills activate without
a control record. The product has a constant, which therefore must not change without a semantics revision.

MinIO closes the connection after refusing a conditional write without saying so, and concurrent writers then exhausted the SDK's retries. Conditional writes now ask for the close.
