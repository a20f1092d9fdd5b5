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

## Measurements

At 15 MB/s in 190 blobs a second, a log node used 21% of a core: 12% in the disk threads and 10% in the event loop. The
largest item in the profile is `fdatasync`, at 12% of the samples. With 40 MB/s of bulk writes added, the acknowledgment's
p99 went from 26 ms to 27-30 ms.

## Failures

- A log node's heap grew to 4.5 GB under `-Xmx8g`. A leak was the wrong guess: 40 MB were live. The 32 MB cache of recent
  blobs kept each just long enough to be promoted, and the collector had no reason to clean up. The cache is now 8 MB.
- A read of a deleted blob takes 10 s to fail while a dead node is in the view. A restoring worker counted failures and not
  time, and so needed a minute to give up on a deleted checkpoint.
- On 200 machines, 14 of 15 log nodes ran out of their 1 GB heap while gateways caught up from history. Each peer's send queue
  was bounded, but not their sum, nor the reads at the disk. Reads now share 48 MB in each lane, wait briefly for it, and are then refused.
- Repair sent 4 blobs at a time, and so moved only 200 small blobs a second to a busy disk. Sending 2 MB at a time
  put up to 512 reads ahead of the live appends of a slow disk, which one seed in 10,000 caught. A window now has at most 32 blobs.
- Sequencers started on empty directories form a new cluster, whose garbage fence would have deleted the old cluster's blobs
  after 10 minutes. A log node now records its cluster and refuses another.
