# W24: a feed accepted another history's cursor

**Found by** an independent model-run test of the documented limits. Two idle clusters issued the same timestamp within a minute, and the second
resumed the first one's feed from it, over HTTP and SQL.

**Cause.** A cursor is a bare timestamp. The same gap exists after a restore with clocks that are set back, for the steps across a long outage, and for
output after the last seal when all gateways and workers are lost.

**Fix.** Every cursor names the epoch that issued its timestamp, and a bare timestamp is refused; see [cursor-lineage.md](../cursor-lineage.md), which also
lists today's tests. The rest of this section records the earlier attempts, which took for granted that a cursor must stay a number.

**The first fix, in part.** Each resumable event has a fingerprint of the cluster's id and output checksum, and a cursor that comes with it is compared with the
history; see [history-epochs.md](../history-epochs.md). The Java client always presents it. HTTP and SQL show it with `fingerprints`, because an event's id is promised to be its timestamp.

**Why it left bare cursors.** For two running clusters, no fix exists while timestamps are milliseconds and clusters do not know of each other.
A healthy cluster issues at least 4 of each second's 1,000 numbers, and up to 500 for clients that wait for their commits. So no more than 250 idle
clusters, or 2 busy ones, can have disjoint timestamps. Where two share a number, the foreign request is byte for byte one that must be accepted.

| Option | Verdict |
|---|---|
| A residue class for each cluster | Over all pairs of clusters the chance of a shared timestamp stays the same: most pairs share none, and the rest share all. It also raises the commit latency to the modulus. |
| A second `id:` line without data, which only `EventSource` remembers | Breaks every client that reads each `id:` as a timestamp, and does nothing for SQL. |
| A cookie with the cluster's id | One browser's feeds overwrite each other's. |
| Refusing `AS OF` within a skipped interval | The sequencers cannot tell an outage from a restore, and `AS OF` must work for any time of the last 60 s. The answer is this history's state at that time. `min_timestamp` gives the refusal to a client that needs it. |
| Accepting only timestamps that this history has issued | Already the rule. The remaining cursors are numbers that it has issued. |
| Refusing the bare cursors that are catch-up steps, or follow the last seal | Every subscriber that reconnects in or after a restart has one, and is promised to resume. |

A second review took the other triggers one by one.

| Trigger | Can it be fixed? |
|---|---|
| A restore after at most 40 s, or a cursor from normal operation, with right clocks | Already exact: the new history skips those numbers. |
| A restore that sets the clocks back too | No. The cluster starts from the same disks at the same time as before, so this is the case of two running clusters. |
| A cursor that is a catch-up step of the discarded history | Not by the choice of numbers. Every start from one copy has a step within its first 60 s, and any number of starts can follow, none knowing the others. Deriving the steps from the start time separates starts within 1,250 units of time, and makes some later pairs share every step. A week's outage shares about a dozen of 15,000 steps. |
| The same, by making equal steps harmless | Built: [nothing commits before the last step](R16-default-now-in-catch-up.md), so two starts from one copy have the same rows at each step (`CatchUpAdmissionTest`). That covers a backup of a stopped cluster. It does not cover a discarded history that had writes and then an outage: its steps have other rows, and the restored sequencers know nothing of it. Only a catch-up without steps would, and steps of at most 60 s are promised. |
| A differing replay after all gateways and workers are lost | Fixed; see below. |
| `min_timestamp` of a running cluster | Only by refusing numbers that were not issued, which breaks programs that pass the time of day or `T + 1`, and still accepts the shared ones. |

The script often fails its set-up, also on build 5d6bf181, which is no sign of a fix. Both idle clusters issue a timestamp every 100 ms, give or take 1 or 2 ms, so their offset is a slow random
walk. In one run of 150 s on each build it stayed between about 20 and 85 ms, and the clusters shared no number. A client that commits on one of them makes them share some.

**Cost.** 8 bytes in each event of the binary protocol, about 3 MB of checksums on a gateway, and one history read for a fingerprint that is older than the gateway.

**Tests.** `ForeignCursorsTest.refusesItsOwnTimestampWithTheFingerprintOfAnotherClusterOrOutput` and `changesTheFingerprintWithTheOutput`;
`SubscribeTest.passesFingerprintsInBothDirections`. The simulation's subscribers present fingerprints, so a false refusal fails it.
`ConcurrentClustersTest` and `RestoredHistoryTest` are the expected failures.

## A differing replay after all gateways and workers are lost

**How it showed.** `DifferingReplayTest` corrupts a worker's running checksum, and kills the worker and the gateway 100 ms later. The replay contradicted a published timestamp, and no cursor was discarded.
No input is known that replays differently, so this was not shown on real processes.

**Cause.** The seal followed publication by a second or more.

**Fix.** The seal precedes publication. `UnsealedOutputQueue` holds each timestamp until `OutputSealer` has committed its checksum in a Raft register, history reads end at the published timestamp, and
`ReplayVerifier` compares a replay with that register. No fix avoids the wait: unless a surviving node has learned the checksum, a run that published other output leaves the same state as one that did not.
A file on each gateway would not do, since another gateway can accept the cursor before that one starts.

A first version gave each call 3 s, so a gateway with a longer round trip published nothing. `GatewayPartitionTest.reportsNoOutageWhileSlowQuorumReadsSucceed` showed that, and the calls now have 30 s.

**Cost.**

- One quorum write before each publication. The median of one client's SQL inserts rose from 12.7 to 18.1 ms, in one run of 16 s each, with 3 sequencers and all other nodes on 4 cores. Throughput and large clusters were not measured.
- Up to twice as many Raft entries, and so snapshots. The sequencers' files have version 7.
- A gateway publishes nothing while it cannot reach the leader. At a rescaling's switch it pauses until its next poll of the topology, for up to 250 ms.

**Limit.** While only some shards know of a view's suspension, a timestamp has no checksum. It is published unsealed, and is not compared even by a surviving gateway.

**Test.** `DifferingReplayTest.discardsRecentCursorsAfterTheLossOfAllGatewaysAndWorkers`.

**Check.** An independent model-run test of the seal on real processes found no wrong read and no feed gap under leader kills and pauses, partitions of a gateway, slow sequencer disks, the loss of all gateways and workers with the leader, and upgrades from both releases; it did not produce a differing replay.
