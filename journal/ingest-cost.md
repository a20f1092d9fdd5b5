# The cost of ingest: wake-ups, not bytes

## Problem

At the peak the log nodes used 1.9 cores and the sequencers 0.8, for only 15 MB/s of input. The profiles were led by system calls
and thread wake-ups, which cost tens of microseconds on these virtual machines. Two gateways each wrote a blob every 3 ms, which
made 1,450 fsyncs a second, and ran quorum reads back to back for 2,000 strict lookups a second. Both then waited for a timestamp
that comes every 20 ms, or every 100 ms and more on 200 machines.

## Roofline

From the measured unit costs: 59 µs for a round trip and 0.87 s for a gigabyte received ([transport.md](transport.md)), and 200 µs for
a direct append with its fsync ([disk-access.md](disk-access.md)). The counts are those of three batches for each timestamp. Measured
at scale 1 on a quiet 32-core machine, in cores:

| Role | Work each second | Roofline | Before (59d31a7) | Direct I/O (fec03cc) | Batching (e6c5e98) |
|---|---|---|---|---|---|
| 3 log nodes | 870 fsyncs, 1,500 round trips, 270 MB received and written | 0.6 | 1.9 | 1.3 | 0.7 |
| 3 sequencers | 150 fsyncs, 1,250 round trips within the group and with the gateways | 0.2 | 0.8 | 0.9 | 0.5 |

The first column of measurements is from an earlier run, and the last is a single run. In a profile, 30% of the sequencers' time was the JIT
compiler, which is still busy after a minute. In profiles on a busy machine, ingest took 0.20 of a core in each gateway before the
batching and 0.08 after it, half of that for validation.

## Changes

**One batch interval for input and strict reads.** The leader derives it from the spacing of the timestamps that have input, and
announces it in its heartbeat responses. A single caller and an idle cluster never wait for it. A stream's segments are adjacent in the
blob, in the order of the record, so that a worker still needs one read for each blob.

The first version used a third of the spacing, up to 40 ms. On 200 machines the log nodes' event loops then took under 10% of their core,
and the leader's 14%, so the latency bought nothing. The interval is now limited to what keeps the leader below 1,000 submissions a second.

**Fewer copies.** A write is encoded once for its three targets. A log node decodes it as a view of the frame, and copies it once, into
the transfer buffer. The gain was not measured separately.

**A ring buffer for recent blobs.** As separate arrays they lived just long enough to be promoted, and a one-core log node ran a full
collection of 100 to 260 ms every 15 to 30 s. Afterwards 15 such nodes ran none in 200 s, apart from one while loading classes.

On an overloaded 8-core machine at scale 0.25 and 100,000 transactions/s, alternating, with direct I/O and these changes together:

| | Before | After |
|---|---|---|
| Log nodes, cores | 1.20, 1.27, 1.38 | 0.52, 0.59, 0.63 |
| Sequencers, cores | 0.53, 0.56, 0.57 | 0.45, 0.43, 0.44 |
| Acknowledgment p99 | 744, 429, 871 ms | 242, 328, 344 ms |

In the later runs the write to the log took 15, 44 and 38 ms at p99. The rest is the wait for a timestamp, which the workers pace.

## One-core machines

The acknowledgment's p99 was 1.6 s on 184 one-core machines. A smaller cluster with a similar load on each machine did not reproduce
that: 3 sequencers, 4 log nodes and 4 gateways with one core each and TLS, two workers on a larger machine, 55,000 transactions/s, and a
timestamp every 100 ms. One run each:

| | 59d31a7 | ec1a269, with all other work of that time |
|---|---|---|
| Acknowledgment p99 | 178 ms | 135 ms |
| Visible p99 | 329 ms | 193 ms |
| Input fsync, p50 / p99 | | 1 / 4 ms |
| Write to the log, p50 / p99 | | 3 / 8 to 25 ms |
| Submission, p50 / p99 | | 67 / 100 to 109 ms |

So the acknowledgment is the timestamps' spacing plus about 35 ms. The long tail needed many workers, whose simultaneous checkpoints and
slow steps [scale.md](scale.md) describes. On 200 machines the write to the log now takes 18 ms at p99 on the median gateway and 125 ms
on the worst, the submission 142 to 225 ms, and the acknowledgment 286 to 421 ms as the clients see it.

## Not built

- **One blob for each timestamp,** written just before it closes, would save two thirds of the remaining fsyncs. But a write that
  is a few milliseconds late would delay its whole batch by one more timestamp, and the write's p99 is 5 ms above its median.
  It was built later, with a leader that waits for the write; see [pacing.md](pacing.md).
- **Leases** would remove the quorum reads, but make a strict read depend on clocks.
- **Generated codecs** for messages. The reflective ones take about 2% of a core on the leader.
