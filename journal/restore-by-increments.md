# A restore ends with the newest checkpoint

## Problem

A restarted replica replayed the age of its checkpoint, up to 10 s plus the time to write one, and then all input of its own restore. Replay gains only one to two seconds
a second. An increment of 15 s loads in an estimated 0.6 s of CPU, and its replay takes 7 s.

## Options

| Option | Verdict |
|---|---|
| Checkpoints every 3 s | It is the only option that also helps a lost group. But checkpoints are already 6.7 disk bytes for each input byte, in three copies and two caches (scale 0.1, 2 MB/s), and shorter intervals repeat more hot rows. Left to `--checkpoint-interval`. |
| Apply increments to a running shard | Operators keep row ids and derived caches, and the undo logs would have a gap. |
| Preload the large keyed tables, then restore the newest checkpoint over them | Chosen. No operator exists yet, and a table whose chain was rewritten meanwhile is loaded again. |

The interval is a fifth only while a replica loads parts, so a healthy cluster writes no more than before. The first version shortened it for any restoring replica,
also for one with nothing to load.

## Measurements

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
