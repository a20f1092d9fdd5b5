# The log buffers an outage of the workers

## Problem

With both replicas of a group paused at 20,000 transactions/s, acknowledgments stopped after 10 s, although the log was healthy. The limit of 8 MB is right for
overload, where it keeps results fresh. In an outage they are stale anyway, and 8 MB are 0.7 s of the peak.

## Options

| Option | Verdict |
|---|---|
| One large limit | Overload would make a healthy cluster minutes stale. |
| Detect the outage by the lack of progress | A long step looks the same, so each one would add allowance under overload. |
| An allowance that follows the rate of the last 10 s | It keeps a bulk load from queueing much in a short outage. But a new leader knows no rate, and an outage before the morning's peak would accept almost nothing. |
| The coordinator reports a group without a running replica, and the limit is one of disk | Chosen. The price: a bulk load queues 18 MB for each second of an outage, which a small cluster needs several seconds to compute. |

## What raising the limit alone would have missed

- The pacer issued nothing while the workers progressed through a backlog, so acknowledgments would have stopped for the whole catch-up. It now keeps issuing, and the allowance
  shrinks by a quarter of what the workers compute. Steady producers continue if the workers are a third faster than they are.
- A gateway forgot the input that it had admitted whenever any worker reported its memory. With one group down, the buffer could then have exceeded `--spill-limit`. The first version had this bug.

## Checkpoints within the backlog: built, removed and built again

The coordinator requests no checkpoint in an outage, so the pacer flagged one every 30 s. Unlike the coordinator, it could not wait for the replicas to adopt the previous one. At some
replay speeds a checkpoint committed after they had marked the next, and replicas whose state is in runs then stopped: up to three rollbacks after an outage of 400 s. Our test had no runs; an
independent one found it. They returned once a writer could [extend an older checkpoint](bugs/H130-writer-restores-after-missed-confirmation.md). They are now spaced by input and not by time.
Making the replay wait for each commit was rejected: an hour of light traffic replays in seconds, and would wait for sixty.

## Measurements

One run each, on 8 cores that other jobs kept busy.

| Case | Before | After |
|---|---|---|
| Both workers paused for 30 s at 20,000/s: acknowledged share of the input | 0.322 | 0.997 |
| The same: acknowledgment p99 | 21.4 s | 0.47 s |
| The same: fresh results after the pause | 1.3 s | 3.1 s, on a busier machine |
| All workers killed for 300 s at 300,000/s, with one log node | | 295,600/s or more in each 20 s; 4.0 GB. This backlog was not computed. |
| All workers killed for 100 s at 20,000/s, and restarted | | Acknowledgment p99 332 ms; fresh 49 s after the restart began; all checks pass |

## What remains

The bytes of the backlog are counted for each term, so a new leader accepts the limit again, as far as the free space allows.
