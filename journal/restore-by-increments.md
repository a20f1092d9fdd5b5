# A restore ends with the newest checkpoint

## Problem

A restarted replica replayed the age of its checkpoint, up to 10 s plus the time to write one, and then all input of its own restore.
An increment of 15 s loads in an estimated 0.6 s of CPU, and its replay takes 7 s.

## Options

| Option | Verdict |
|---|---|
| Checkpoints every 3 s | It is the only option that also helps a lost group. But checkpoints are already 6.7 disk bytes for each input byte, in three copies and two caches (scale 0.1, 2 MB/s), and shorter intervals repeat more hot rows. Left to `--checkpoint-interval`. |
| Apply increments to a running shard | Operators keep row ids and derived caches, and the undo logs would have a gap. |
| Preload the large keyed tables, then restore the newest checkpoint over them | Chosen. No operator exists yet, and a table whose chain was rewritten meanwhile is loaded again. |

The interval is a fifth only while a replica loads parts, so a healthy cluster writes no more than before. The first version shortened it for any restoring replica,
also for one with nothing to load.

## Measurements

A whole cluster on an idle 32-core AMD EPYC machine, at scale 1 and 300,000 transactions/s with 500 subscribers. One worker was killed, and started 2 s later. The builds ran
alternately; the second also has the warm-up below and an unsynced cache. The runs ended before the check of the answers.

| Seconds | Before | After |
|---|---|---|
| Restore | 7.4, 7.4, 7.6 | 7.8, 8.0, 8.0 |
| Age of the restored state at its end | 17.4, 20.6, 15.6 | 9.7, 10.0, 9.6 |
| Catch-up | 22.7, 26.8, 23.3 | 18.9, 17.1, 18.3 |
| From the start until it serves | 33.1, 38.4, 34.4 | 30.4, 28.6, 29.7 |

The goal is 10 s, and the expected age was 3 s. The checkpoint that began during the restore did not commit before the preload ended. The likely cause, not yet tested, is the quarter rate of
checkpoints while a replica is missing. The catch-up gains only half a second each second, which is now the larger problem.

One run of two workers with two shards, at scale 0.03 and 9,000 transactions/s. Other jobs raised the machine's load average from 20 to 110 during it, so the times compare poorly.

| | No history | After 16M transactions |
|---|---|---|
| Restarted worker: restore; log that it no longer replays | 3.4 s; 5.4 s | 5.0 s; 5.5 s |
| The same with an empty cache | 3.1 s; 2.6 s | 3.4 s; 10.3 s |
| Lost group: restore; fresh results | 3.6 s; 12.1 s | 4.0 s; 20.5 s |
| All nodes killed: restore; fresh results | 5.0 s; 15.7 s | 4.9 s; 35.1 s |

## The first checkpoint of a new writer

On separate machines, output stalled for 0.98 s after a worker was cut off, exactly at the first checkpoint of its peer. The first guess was a timeout.
`-Xlog:deoptimization=debug` on such a peer showed two causes: about 190 ms of cold code before the next step, starting with the encoding of the plan, and then the deoptimization of the operators,
which had been compiled without the branches of copy on write.

A replica that does not write now begins a checkpoint at every fourth mark, and abandons it after one step. Alternating the writer was rejected, since that also moves the upload of feed history.
In one run each at scale 0.02, the deoptimizations in `ChangeTracker` and `RowTable` after the failover fell from 10 to 0; those of the encoders remain. The stall itself was not measured again.
