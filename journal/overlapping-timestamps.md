# Overlapping timestamps, and threads that wait for a processor

## Problem

Shards are idle during exchanges: half of a step on 4 machines, and nine tenths on 200. A transaction also waits for half a step before its own
begins. [scale.md](scale.md) rejected pipelining on paper only.

## What can overlap

A join in stage 3 probes the base table that stage 1 changes, which is what spares it a copy of the table. Stages 1 to 3 of two timestamps
therefore cannot overlap without versioned probes or a second copy of 40 million accounts. The last stage could, but an operator's failure at one timestamp would then have to leave its
consumers running for the previous one. Neither was built. Routing, stage 0, reads no state.

## The experiment

The commit "Route the next timestamp's input during a step" gives routing its own exchange stream, with its own frontier and retained messages.
Shards route timestamp `t + 1` between the stages of `t`, and its step then begins at stage 1. A timestamp with a catalog change, a control
record, a vote or a backfill is routed as before. The pacing counted input as complete once it was routed.

All runs are the treasury at 300,000 transactions/s, in ms.

| Cluster | Measure | One timestamp at a time | Overlapped |
|---|---|---|---|
| 4 workers of 8 cores, scale 0.25; three alternating pairs of 40 s | Visible p50 | 56, 56, 55 | 57, 62, 53 |
| | Visible p99 | 124, 121, 114 | 119, 127, 98 |
| 22 one-core workers, scale 0.25; one pair, whose second run was stopped during its check | Interval between timestamps, p50 | 130 | 124 |
| | From the timestamp to the end of its step on two workers, p50 | 160, 173 | 166, 185 |
| 158 one-core workers with 3 hops, scale 1; alternating every 7 s in one run | Interval between timestamps, p50 | 101 | 99 |
| | Age of the input at the end of its step, p50 and p90, with a common clock offset | 244, 314 | 266, 323 |

A one-core worker is not idle during an exchange: the messages take its core. The overlapped exchange slowed the other three from 16, 13 and 15 ms to 23,
15 and 20 ms, so timestamps were hardly more frequent, and each waited in one more queue. On large machines the step is already shorter than the interval.
"Remove the overlap of routing with the previous step" removes it. Its effect on a replay was not measured.

## Work stealing

On busy hosts, single stages or exchanges took 20 to 60 ms instead of 2. The guess was that most of this is the wake-up of a halted virtual CPU.
The commit "Let an idle thread run a shard whose own thread has not woken" lets any idle shard thread take such a stage. It was switched on
and off every 700 ms during 140 s of one run:

| Step p50 / p90 / p99, ms | Own threads | Stealing |
|---|---|---|
| First worker | 15.4 / 24.5 / 52.0 | 15.0 / 22.8 / 54.1 |
| Fourth worker | 16.7 / 23.7 / 40.8 | 16.5 / 22.8 / 38.2 |

The tail stayed, so the guess was wrong, and 2% does not pay for a scheduler of our own. The next commit removes it.

Whole runs had shown nothing: two with the same setting had median steps of 15.4 and 19.7 ms. Alternate within one run on such machines.
