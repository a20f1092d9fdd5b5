# Recovery on an aged cluster

## Reproduction

Release 0.1.0 on the reference cluster (5 sequencers and 12 log nodes of 2 cores, 4 workers of 8 cores and 32 GB, 3 gateways of 4
cores, TLS), with `bench --scale 1 --history 900s --duration 420s`. The history loaded in 322 s. One run; its answers were right.

| Phase | Visible p99 of each 30 s |
|---|---|
| Healthy | 231, 243, 236, 251 ms |
| One worker killed and restarted; it was not serving 150 s later | 919, 676, 586, 704, 1,020 ms |
| Every process killed and restarted | Fresh after 100 s |

| Part of the 100 s | Time | Profile of one worker |
|---|---|---|
| Stop, start and election | 9 s | |
| Restore of about 20 GB | 33 s | 45% of the samples append and pack the join state of `postings` again, 40% insert rows into hash tables. The shards are far from busy. |
| Replay, until the first new timestamp | 35 s | 24% decodes the chunks of `postings`, which also spill to disk again |
| Catch-up | 23 s | 15% searches undo logs for key lookups |

The restarted worker abandoned its restores for two reasons. Nothing pinned the checkpoint that it was reading, so its blobs were
deleted as newer checkpoints completed. And its neighbors dropped the exchange messages before its restore of 26 s had ended.
