# A lost replica group recovers alone

## Problem

A neighbor discarded an exchange message once both replicas had acknowledged it. A group that restarted from the checkpoint therefore found its messages gone, and
every worker restored and replayed. A single restarted replica waited for a new checkpoint for the same reason.

## Options

| Option | Verdict |
|---|---|
| Keep the rollback | Its cost grows with the cluster, and all workers lose their undo logs. All groups together replay at 1.0 to 1.3 times real time, and one that finds its messages waiting at twice. |
| Store the messages on the log nodes | 120 bytes a transaction in three copies, which is more than twice the input, for a rare event. |
| Retain them on the heap only, until the next checkpoint | The quarter of the heap that served faults would be in use all the time under a bulk load, and beyond it the rollback returns. |
| Retain a sixteenth of the heap, and spool the rest | Chosen. The spool existed for lagging replicas. At the peak, 10 s are an estimated 200 to 300 MB for each worker, so a heap of 5 GB writes nothing. |

The rollback remains the fallback when both replicas of a neighbor have lost the messages, and when a group stops at an operator's exception.
A pending layout retains nothing that is acknowledged, because it waits while its buffer is full. So the first checkpoint interval after a rescaling has only the fallback.

## What the first sketch missed

With a rollback, a replay that contradicted the seal left a consistent state, and only the cursors had to be discarded. After a lone replay, the other groups
hold the effects of messages that the group may not have reproduced. A contradiction now also rolls back. If all groups had replayed already, that costs one needless replay.

## Incomplete timestamps of the output

`OutputCollector` held 64 incomplete timestamps of any size. Under a limit in bytes, evicting the oldest starves a range that lags by more than the limit, since its
parts never meet the others. Evicting the newest lets a timestamp whose part was lost occupy the budget. So the oldest is evicted if a range that it lacks has sent a later one, and otherwise the newest.
Removing only the deltas, as the gateway's queues do, would lower a relay's selection version, which must not decrease.

## Measurements

Six worker processes on 8 busy cores, treasury at scale 0.005 and 10,000 transactions/s; both replicas of one of three groups were killed and restarted. One run each.

| | Workers that restored | Longest gap of a feed |
|---|---|---|
| Before | All 6, and the lost two twice | 16.8 s |
| After | The lost two, once | 14.9 s |

At this size the start of the two JVMs is most of the gap, so the difference is within the noise. The gain with large state was not measured.
