# Cursors that name their history

## The problem

By default a cursor was a bare timestamp. Two committing clusters shared 4 of 103 timestamps, and a subscriber that held a total of 100 got the
other cluster's retraction of 7 ([W24](bugs/W24-foreign-cursors.md)). Fingerprints prevented that, but only on request, and the Java client's
`getCursor` omitted them. A bare timestamp also could not say whether its holder has the rows of a view in error ([R4](bugs/R4-recent-cursor-expires.md)).

## What identifies a history

| Option | Verdict |
|---|---|
| The cluster's id | Copies and restores keep it. |
| The fingerprint, by default | It hashes the output checksum, so it would change when a view is computed by workers with another seal. Checksums with different suspended views cannot be compared, and then only the cluster's id was. A query reply would need a history read. |
| A hash chain over the log | Exact, but the sequencers must keep a hash for every timestamp that any view retains, and each timestamp's output must carry it. |
| The newest epoch's id | A cursor from before a backup, delivered again after a later restart, would not survive the restore of that backup. |
| **The id of the epoch that issued the timestamp** | Chosen. Every copy begins an epoch with a random id before it issues anything, and each node already has the list of epochs. No stored format changes. |

A cursor is valid if its epoch is listed and had not ended at its timestamp. A feed also still requires that the number is a timestamp of the log.

The text stays `TIMESTAMP-NUMBER`. A fingerprint has bit 62 set, so a lineage id is the epoch id's low 62 bits, and one parser serves both. Released
fingerprints are now checked by a history read, so a gateway no longer keeps a checksum for each recent timestamp (about 3 MB).

## Details

- **A gateway can see an epoch's output before it knows the epoch.** It learned epochs from strict reads and heartbeats, and output from the workers. After a restart of
  only the sequencers it could have named the ended epoch. The reply to each seal now has the leader's epoch id, and a gateway that has another makes one
  strict read before it publishes. Comparing the history's version instead would add a read to every catch-up step.
- **`AS OF` takes times that are no timestamps.** Letting feeds round a cursor down would be simplest, but a copy of a running leader's disk can commit an entry that the
  original dropped, and the original would then round that copy's cursor. So the read resolves its time, and its cursor has the last timestamp at or before it.
- **The SQL end row** has the cursor in `view_name`, which was NULL there. A fifth column would have shifted the view's columns for every program that reads them by position.
- **An event that is not resumable** keeps its leading zero, now on all interfaces. That removed the replicated record of withheld snapshots with its two messages, a quorum write
  before each snapshot of a view in error, and the options `resumable`, `fingerprints`, `after_fingerprint` and `cluster_id`. The verifier and the simulation no longer excuse any refusal of a resumable cursor within an error.

## The last timestamp of a copy

A copy of a running sequencer can hold an uncommitted entry. If the original's leader fails at that instant, its successor can issue the same number with other transactions,
and both histories then had equal cursors there. That was first thought to need a clock that is behind. It does not: a step is at most 2 s, so a leader that resumes after a pause and its successor
both choose the last timestamp plus 2,000. It was not reproduced on real processes.

| Option | Verdict |
|---|---|
| An epoch for each Raft term | A commit in each failover, and a list that grows with elections. |
| Timestamps of alternating parity in successive terms | Two leaders that fail in a row collide again. |
| The new epoch names every unsealed last timestamp | An ordinary outage would then refuse the cursor of a DDL statement whose timestamp was not yet published. |
| **The same, only at a new [incarnation](incarnations.md)** | Chosen. A leader commits one timestamp at a time, so only the last is in doubt, and a seal proves its commit. |

The price is that a copy refuses the original's cursor of that one timestamp, also where both have the same entry.

## What remains

- A differing replay is now detected by the [seal](../docs/finality.md#the-output-checksum) alone, which precedes publication.

## Tests

`RestoredHistoryTest` and `ConcurrentClustersTest` were expected failures that demanded disjoint timestamps, which is impossible. They now require shared
timestamps and refused cursors. `ForeignCursorsTest` and `SubscribeTest` cover the three interfaces, `IncarnationTest` a copy's last timestamp, `EpochChangeTest` a gateway that outlives the sequencers, and `ReleasedDataIT` a released fingerprint and the conversion of a bare timestamp.
