# Disk access: direct I/O in small transfers

## Problem

At the peak load, three log nodes and three sequencers share one disk and write 270 MB/s. Visible p99 was 665 to 2,548 ms on the
disk and 120 ms on `/dev/shm`. The suspicion was that input and Raft fsyncs wait behind checkpoint and history writes.

## The cause

A small C program imitated the six live writers (three append 76 KB every 5 ms, and three a Raft entry every 10 ms) beside three
bulk writers. The disk is a virtio device with one queue, under ext4 without a journal and with `discard`. Single runs of 2 or 3 s:

| Bulk writers | Machine | Bulk rate | Live write and fsync, p50 / p99 | CPU of one bulk writer |
|---|---|---|---|---|
| None | 32 cores | | 1.2 / 1.9 ms | |
| Page cache, 8 MB for each fsync, unlimited | 32 cores | 1,128 MB/s | 12.7 / 20.9 ms | 20% |
| None | 8 cores | | 1.0 / 2.0 ms | |
| Page cache, 4 MB for each fsync | 8 cores | 240 MB/s | 0.9 / 5.1 ms | 33% |
| Page cache, 8 MB for each fsync, unlimited | 8 cores | 720 MB/s | 1.2 / 9.8 ms | 80% |
| Page cache, 256 KB for each fsync | 8 cores | 240 MB/s | 0.9 / 1.8 ms | 24% |
| Direct, 256 KB at a time | 8 cores | 240 MB/s | 0.7 / 3.5 ms | 3% |
| Direct, 256 KB at a time, unlimited | 8 cores | 1,368 MB/s | 1.5 / 2.9 ms | 19% |
| Direct, into a file that was written before | 8 cores | 240 MB/s | 0.7 / 2.5 ms | 4% |
| Direct, into a file after `fallocate` | 8 cores | 240 MB/s | 0.8 / 3.7 ms | 4% |

The program and the code showed four mechanisms:

1. **The device serves requests in order.** A live fsync takes several round trips, and each waits for whatever a bulk fsync has
   submitted. A log node submitted up to 32 MB at once.
2. **New page-cache pages are expensive** on these virtual machines: a whole core for 240 MB/s.
3. **A deletion sends a discard.** Deleting 1 GB delayed live writes by up to 49 ms, and 5 GB on the larger machine by 111 ms.
   Shortening the same 1 GB in steps of 4 MB delayed them by at most 6 ms.
4. **One pool of 8 threads served all files,** so the deletions of one released checkpoint could occupy all of them, and the reads of a
   file queued ahead of its appends. This one was found by reading, and not measured.

These delays are tens of milliseconds, and do not add up to the seconds that the cluster showed. The share of each mechanism in
those was not measured; only the effect of removing all four was.

## Decision

All files use direct I/O, 256 KB at a time. Each lane has one thread for writes and four for reads, and a further thread frees
deleted files in steps. An append pads the last block with zeros, and the next append writes that block again.

Recycled and preallocated files were not built: they gained at most 1 ms above, and a recycled file needs a way to tell stale
records from new ones. Small buffered fsyncs bound the latency equally well, but keep the cost of the pages. Compression was not
tried, because the disk has bandwidth to spare and the goal limits cores.

The price is that nothing is cached. A read takes about 0.15 ms, and all readers together get 2.5 GB/s in pieces of 256 KB. The
newest 32 MB of input are served from memory.

## Result

Scale 1 at the peak with 5,000 subscribers for 40 s, on a quiet 32-core machine, alternating:

| | Before (59d31a7) | After (fec03cc) |
|---|---|---|
| Visible p99 | 752, 583, 965 ms | 85, 85, 93 ms |
| Slowest transfer | 1,100, 914, 1,267 ms | 180, 176, 154 ms |
| Server cores | 13.4, 12.0, 11.9 | 12.4, 12.3, 12.1 |

Nothing else on the write path changed between these commits.

On a real disk that was filled to 100 MB, and then completely, an insert failed with `disk_full` within 0.1 s and reads
continued. Two seconds after the space was freed, inserts succeeded with no restart.
