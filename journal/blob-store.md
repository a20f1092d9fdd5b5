# The blob store: locations from the id, repair by comparison

## Problem

Input, checkpoints and feed history need 3 copies that survive a lost disk, without a leader on the write path. At peak
there are hundreds of thousands of live blobs, and repair moves their copies.

## Options

| Option | For | Against |
|---|---|---|
| Locations in each reference | One lookup | Every repaired blob is a Raft command, and old records hold stale locations |
| A table of placement groups | Small | A writer with an old table, and two changes in a row, need their own protocol |
| Rendezvous hashing on the id | The only shared state is the member list | Adding a node moves its share of the blobs; a miss asks several nodes |

The third was chosen on these arguments; the others were not built. Because readers go down the whole ranking, a writer can
use the fourth node when an owner is slow, and repair needs no special case: each holder offers its blobs to their owners
whenever the membership or any node's incarnation changes. Empty disks, old disks, dead nodes, draining and new nodes are all
that one pass.

Two nodes with different views could each drop a surplus copy in reliance on the other. A confirmation therefore counts only
under the same view version.

Waiting for all 3 copies of a checkpoint would stop checkpoints, and so log truncation, while one of three log nodes is
down. A bulk write waits for the third copy only while that node is responsive, which is still enough for flow control.

Input, history, checkpoints and moved copies have separate files. When history shared files with checkpoints, each released
checkpoint left files that were mostly garbage, and compaction copied their history. That gain was not measured on a cluster.

Both replicas of a group read a blob from the same node, so replication does not mask a log node's pause. Giving each replica
another copy was rejected on paper: with 79 groups, some group still meets the paused node through two different blobs in most
timestamps. Instead a read of input asks a second node after 5 ms plus three times the recent latency, and a silent node is probed
in the background and not by a real read.

## Measurements

At 15 MB/s in 190 blobs a second, a log node used 21% of a core: 12% in the disk threads and 10% in the event loop. The
largest item in the profile is `fdatasync`, at 12% of the samples. With 40 MB/s of bulk writes added, the acknowledgment's
p99 went from 26 ms to 27-30 ms.

The figures above predate [direct I/O](disk-access.md) and [batching](ingest-cost.md). With those, at 40,000 transactions/s on an
8-core machine, in two runs:

| Fault | Longest stall |
|---|---|
| A log node is paused for 6 s | 61, 54 ms |
| A log node is slowed for 6 s | 69, 66 ms |
| A log node is killed, and restarted after 6 s | 78, 84 ms |
| The sequencer leader is paused for 3 s | 406, 402 ms |

A log node with 184,000 blobs loaded its indexes in 1.4 s, while nine other processes started on the same 8 cores. One whose disk was
emptied under load had all 2.3 GB back within 30 s of its start, on an overloaded machine. Adding a fourth log node moved 61,000 small
blobs within 10 s.

## Failures

- A log node's heap grew to 4.5 GB under `-Xmx8g`. A leak was the wrong guess: 40 MB were live. The 32 MB cache of recent
  blobs kept each just long enough to be promoted, and the collector had no reason to clean up. The cache is now 8 MB.
- A read of a deleted blob takes 10 s to fail while a dead node is in the view. A restoring worker counted failures and not
  time, and so needed a minute to give up on a deleted checkpoint.
- On 200 machines, 14 of 15 log nodes ran out of their 1 GB heap while gateways caught up from history. Each peer's send queue
  was bounded, but not their sum, nor the reads at the disk. Reads now share 48 MB in each lane, wait briefly for it, and are then refused.
- Repair sent 4 blobs at a time, and so moved only 200 small blobs a second to a busy disk. Sending 2 MB at a time
  put up to 512 reads ahead of the live appends of a slow disk, which one seed in 10,000 caught. A window now has at most 32 blobs.
- **The drain that never finished** was not slow repair, although two changes above assumed so. `cluster drain` polls by repeating its
  request, each repetition committed a new view version, and each version restarted the repair on all nodes. Small stores finished
  between two polls. The clue was a count that stayed at exactly 93,673: the value after the first tick of a new pass.
- A write reached one node before a power loss and was never acknowledged, and that copy was then corrupted. The node reported it as
  unverified until it expired, which failed one seed in about 2,500. A node now logs an error and gives up once every member lacks the blob.
- Sequencers started on empty directories form a new cluster, whose garbage fence would have deleted the old cluster's blobs
  after 10 minutes. A log node now records its cluster and refuses another.
