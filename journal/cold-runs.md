# Lookups in new runs waited for the disk

## Problem

One machine accepted about 780,000 transactions/s on 14 of its 32 cores. We blamed the limit of 6 shards, but 12 accepted 753,000 and were busy for 44% of the time. At the peak load a step took 22 ms
with either count.

## Finding the wait

A CPU profile does not show a thread that waits. A temporary sampler took, every 3 ms, the stack of one shard that had not finished its stage. It was parked in a join's lookup of offloaded rows in 26%
of the samples at the peak, and 38% at capacity. Checkpoint slices, reads and wake-ups, which were the suspects, had 3% together. The host withheld about three cores during these runs, and the one at the peak
reported feeds without an acknowledged timestamp. That follows from any earlier failure, such as a missed rate, because the feeds are then closed undrained; its first message was lost, so this is not confirmed.
The load generator now tells the two cases apart, and five later runs reported neither.

The cache's files are written with direct I/O and read through the page cache. Every checkpoint and merge makes new files, so most blocks were read for the first time.

## Options

Buffered writes would leave dirty pages for every other fsync to queue behind ([disk-access.md](disk-access.md)). A background thread instead reads each new run once, newest first.

| One run each | Before | After |
|---|---|---|
| Threads for reads that miss the page cache, at the peak | 0.11 to 0.31 cores | under 0.03 |
| Capacity with 12 shards, transactions/s | 753,000 | 1,035,000 |
| Capacity with 6 shards | about 780,000, in build 2bbc5462 | 762,000, with the shards busy for 79% of the time |

The capacity includes a second change, which was not measured apart. A busy client merges segments up to 96 KB, and a gateway wrote each as a blob, six at a time. Their wait fell from 447 to 7 ms once they shared blobs.

The local limit stays 6 shards, because 12 cost one more core at the peak ([pacing.md](pacing.md)). At capacity 12 shards are still idle for 40% of the time, and the p99 of a step at the peak is still three times its mean.
In the samples, the last shard of a stage was mostly reading the postings of a changed account.
