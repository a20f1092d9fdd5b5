# The gateway

All runs here are `bin/lockstep bench` with 5,000 subscribers on two gateways, on a 32-core machine that other work kept
at a load average of 20 to 100. Each is a single run, so only large differences and CPU samples mean much.

## Exactly-once producers: refuse overlaps instead of skipping them

The first design had the sequencers skip the repeated part of a retry and apply the rest. That breaks the contract: if
line 3 of a retry conflicts, lines 6 to 10 must not apply, and the sequencers cannot see contents. So they accept an entry
only if it continues the sequence exactly. On a mismatch the gateway compares content hashes from the log and resubmits
the rest. The normal path pays no hashing, and one extra round trip for a connection's first segment.

Wrong guess: that retries are rare enough to verify one segment at a time. On 200 one-core machines a slow gateway tripped
the fixed 550 ms timeout, each producer resent thousands of 5 ms segments, each segment asked the sequencer leader for its
original, and the leader lost its elections. Three changes went in together and were not measured apart: one request for a
whole resent range, at most 64 segments in flight with the waiting ones merged, and timeouts that adapt.

## Snapshots for 5,000 new subscribers

| Design | Scale, transactions/s | All live after |
|---|---|---|
| One read for each (view, filter, timestamp), 12 at a time | 0.1, 30,000 | not within 100 s |
| A view with several filters is read once and cut at the gateway | 0.1, 30,000 | 2.8 s |
| The same, 8 reads at a time | 0.25, 100,000 | 18 s of reads; another run not within 90 s |
| A burst shares one timestamp, and 48 reads run at a time | 0.25, 75,000 | 1.7 to 5.1 s in four runs |

The first design assumed that `branch_id = 7` is a lookup; for a family of merged views it is a scan. A trace of the third
showed that even a 7-row view took 100 ms, because a page waits for a step to end, and that a read costs more as its
timestamp ages. A low concurrency limit, meant to protect the workers, therefore made them do more work.

Not built: reading each view at a fresh timestamp and rolling it forward through deltas. It removes the ageing, but gives
each subscriber private buffers until its first event.

## Catching up after a 30 s outage

Subscribers that are behind share one pass over history, and dashboards get about 8 merged events instead of 120. At scale
0.25 and 75,000 transactions/s a gateway reads 300 to 450 MB for that.

| Design | Load average | All live after | CPU samples for 100 MB |
|---|---|---|---|
| One group, timestamp by timestamp | 55 to 70 | 9.1 s, 9.6 s | 187 |
| Separate groups for dashboards, view by view | 67 to 85 | 26.8 s | |
| One read that feeds both kinds on two threads, view by view | 85 | 11.5 s | about 95 |

Going view by view keeps a view's index and buffers in the cache. Separate groups were a mistake: each read history again,
and reading is as costly as decoding. The goal of 5 s is not met in these runs. What remains is the volume: a gateway
decodes every row of a filtered view to keep a few. Filtering history on the workers would remove most of it.

## Where the CPU goes

Both gateways together, at scale 0.25, 100,000 transactions/s and 2,000 lookups/s: 2.4 cores.

| Work | Cores | Floor |
|---|---|---|
| Socket writes to subscribers | 0.6 | One system call for each event; only a longer timestamp interval lowers it |
| Decoding, routing, merging and encoding deltas | 0.4 | Decoding is a quarter of it |
| Lookups, outside the event loop | 0.4 | Parsing and binding are 40% of it, thread hand-overs a third |
| The event loop: log writes, submissions, reads | 0.5 | A fifth is socket writes |
| Validating segments, and the rest of the network threads | 0.4 | |

Untimed waits for lookups and one system call for a burst of replies followed from this profile; their gains are below the
noise of this machine. [feed-selection.md](feed-selection.md) continues from here.

## Views in error

Workers emit raw deltas, because knowing that another shard has an error would cost every timestamp one more exchange. The
gateway withholds them. Two cases make a cursor ambiguous:

- A dashboard's last good event may precede the error by part of an interval. So an interval ends early, at the last good
  timestamp, and a resume finds that timestamp in history.
- A subscriber whose snapshot fell into the error has none of the view's rows, yet the same cursor as one that has them.
  No delta is right for both, so something must give.

| Option for the second case | What gives |
|---|---|
| Mark the events `"resumable":false` (the first design) | A client that passes the timestamp anyway silently misses rows. |
| Put the last good rows in the snapshot | "Errors instead of rows", and the rows are wrong at the event's timestamp. |
| Refuse or delay the snapshot | The healthy views of the same feed. |
| Expire every cursor inside an error | Every failover during an error. |
| **Record such snapshots in the coordinator before sending them** | Only cursors after such a snapshot, in the same error, get `cursor_expired`. |

A client that tracks the mark vouches for its cursor and is never refused; the Java client does. A review proposed to trust
`Last-Event-ID`, since the id carries the mark. It is not trusted by default, because the id is documented to be the timestamp and
a client may rebuild it. An `EventSource` is sent to a new snapshot instead.

The oracle test found one wrong answer, as did the cluster simulation: an interval whose changes cancelled left its empty
encoding cached, and the next interval was lost.
