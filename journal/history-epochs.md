# Which timestamps are a cluster's own

## The problem

Copy all disks of a 0.1.0 cluster, commit more, and restore the copy: a feed resumes from a cursor of the discarded history. With
only the sequencers restored, a write is acknowledged. On a new cluster, an insert with the cached definition of `credits` is
stored in `debits`. All three were reproduced. A cursor is a bare timestamp, so it cannot carry an identity.

## Options

| Option | Result |
|---|---|
| Accept only issued timestamps | Needed, but not enough: catch-up steps after the restore fall into the discarded interval, and two starts from one copy took the same steps of 2 s. |
| Put an epoch into a timestamp's low bits | A restored cluster does not know which epochs the discarded history used. |
| A residue class for each cluster | With 20 ms between timestamps there are under 20 classes. The chance that one foreign cursor matches stays the same, and timestamps lag the clock. |
| Jump to the clock after each start of all sequencers | Exact, but a day's expiries and temporal filters would be one step. |
| Jump up to 40 s; beyond that, steps of 20 to 60 s on reserved numbers | Chosen. |

The steps are multiples of 16, which normal operation avoids, and follow from the epoch's random id, so an epoch takes three numbers
to store. Only the steps of the discarded history's own start can coincide with them.

No scheme separates two independent clusters that run at the same time: each issues 1% to 5% of all numbers. The Java client and the
sink carry the cluster's id, and an HTTP feed may. `min_timestamp` is checked only against the skipped intervals, because programs
pass the time of day or `T + 1`, and a bounded read must not wait for the sequencers.

A table id is checked by a hash of the table's name and columns, which the producer declares. Random table ids would have changed the
stored formats for the same effect.

## Old sequencers with newer nodes

A file on each log node with the newest timestamp would either lag by seconds or add an fsync beside the input's. Blob ids already
carry the cluster's uptime, so a log node's newest blob is the evidence, also for data of 0.1.0. Gateways now take the uptime from each
strict read instead of each heartbeat.

- Having the leader ask the log nodes would deadlock if they had moved, since they join through the leader. They report in the probes
  with which every node looks for a leader.
- A check at each election would slow failover. A member skips it once any leader has answered its process.
- The first version relied on those probes for running nodes too, and a test showed that an idle node probes too late. The workers'
  lease renewals now count, and a start waits 600 ms for them.

## What only the subscriber remembers

Two gaps remained: a cursor of a cluster that ran at the same time, and a cursor after the last sealed checksum when all gateways
and workers are lost together.

| Option | Result |
|---|---|
| Seal each timestamp before delivering it | Exact for the second gap, but a durable quorum write in every event's latency, and feeds would stall with the leader. |
| Refuse the cursors after the seal | Every connected subscriber has one, so each crash of the cluster would end all feeds. |
| A file on each gateway | The gateway may lose its disk, and without an fsync its power. |
| **A fingerprint in the cursor** | Chosen: 8 bytes in each event, and no write. It closes both gaps. |

The Java client presents it by itself. An event's id is documented to be the timestamp, so HTTP and SQL show it
only on request, and a bare number still has the first gap. [Sealing each timestamp](bugs/W24-foreign-cursors.md) later closed the second. A wrong cluster passes once in 4 million coincident timestamps, and a wrong
output once in 67 million. Checksums that leave out different suspended views are not compared.

[Cursors that name their epoch](cursor-lineage.md) later replaced both fingerprints and bare cursors.
