# Rescaling by moves of partitions

**This design is [not merged](unmerged-work.md).** The product still rescales with a second layout.

## Problem

A rescaling restores a second layout from a checkpoint and runs it beside the first. Workers need up to twice the memory and CPU, a layout that is slower than the input never
takes over (H22), and its first checkpoint writes all keyed state again (H60, H67). With equal consecutive ranges, half of all hashes change their group even in a growth from 2 to 3.

## Design

Shards own sets of hash ranges. In one *move*, of about 128 MB or a sixteenth of a shard, receivers preload their rows from the checkpoint and follow its increments. All replicas then pause at one more checkpoint,
whose commit starts a new generation (the *handover*); shards keep their stores, remove or add the moved rows, and rebuild their operators. For a *trial* of 5 s no other move starts.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| A fixed number of shards, moved whole | No pause and no filter. But a shard costs about 0.5 ms a step, so spare shards slow every cluster, and a directory with one shard could never grow. |
| Senders also route moving rows to the new owner, which computes ahead | It would warm the JIT. But every operator with shard-local state, the vote and the backfill would need a second mode. |
| Preload all new shards, and free the old ones at a checkpoint | The simplest, but it keeps the doubled memory. |
| Donors export the moved rows during the pause | Transfers exactly 1/n. At scale 1 that is an estimated 730 MB at 200 MB/s, all while paused, so about 25 pauses. |
| Keep foreign rows in the tables, and filter every scan | The shortest pause. Reads, backfills, scanning writes, expiry, temporal filters and captures would each need the filter, and one omission is a wrong answer. |
| Preload the moved rows, and reuse the stores at a checkpoint | Chosen. |

## Why it is sound

The new generation is a restore of a committed checkpoint under another partition table, as after a merge of groups. Reuse is a shortcut to the same logical state, and its preconditions are checked where it is
taken: the store is at the manifest's timestamp and has its range. Only hashed row tables are reused. Local tables, delta tables and logs are restored as always, and all operators are built anew.
If a replica runs past the checkpoint, the gateways verify the replay as after any rollback. In `RandomPlanTest` one replica reuses its stores and the other restores, and their checksums must agree.

A manifest's *inherited chains* are the donors' chains with a set of hashes. They are computed from the restored manifests alone, so either replica can extend them, and neither the removed nor the added rows are changes.

## Wrong guesses

- That a shrink needed nothing from the merge of groups. Directly after the handover, the layout has fewer groups than its checkpoint and no running replica, which is that rule's condition for splitting again.
- That a delta table's directory could span from a shard's first hash to its last. With distant partitions nearly all entries would be foreign, so it now has entries only for the owned ranges.

## What a review changed

The first version passed the fixed seeds. Wider runs and a comparison of its tests with their predecessors found these:

| Find | Evidence | Change |
|---|---|---|
| Any limit within 5 s after a move reverted it, and repeated reverts blocked the drain. That was meant to fix R68. | 6 of 64 seeds violated `RECOVERY`. The simulated view exceeds its limits in every layout, so each revert was a useless rollback of all workers, and the drain never ended. A failing `CREATE` would have done the same. | Only a growth onto a sole replica is reverted, which is what the second layout guaranteed. R68 stays. Telling a limit of the layout from one of the view needs the old layout's verdict, and even then a drain may never end. |
| Directly after a handover, one undersized replica suspended a view that its peer computes. | The coordinator awaited only peers that keep up, and had no heartbeat of the new generation yet. | Every live peer is awaited during the trial. |
| A lost added worker always ended the attempt, so one that failed in each attempt prevented the growth. | Two tests had been weakened to accept that. | An idle worker takes its position in the target; without one, the second attempt continues. The tests are as before. |
| Limited moves fragmented the hashes, because each move cut a donor's range at its end for alternating receivers. | Over 20 partitions a shard. A delta table's lookup loops over the shard's ranges. | A move carries out a fraction of the complete plan, and receivers first extend their ranges. Over 300 random rescalings the median is 3.4 partitions a shard, and the maximum 11.5. |

Reused stores now also run in the conformance suite's restores and in `RandomIndexTest`, and `ReusedStoreTest` looks for leaked values. None of those found a fault.

## Measured

Scale 0.04, one thread and a heap of 600 MB for each worker, on 8 cores that other jobs overloaded. The second layout was not run on the same load, and neither ran on a quiet machine.
Both growths miss the goal of a stall under 1 s.

| Version, transactions/s | Groups | Duration | Longest stall | State of all workers, before and at the peak | Checkpoints written | Downloaded |
|---|---|---|---|---|---|---|
| First, 5,000 | 1 to 2 | 36 s | 1,484 ms | 1,401 and 2,009 MB | 61 MB | 135 MB |
| First, 5,000 | 2 to 1 | 27 s | 649 ms | 2,037 and 2,283 MB | 39 MB | 78 MB |
| Reviewed, 3,000 | 1 to 2 | 44 s | 1,570 ms | 1,351 and 1,999 MB | 59 MB | 132 MB |
| Reviewed, 3,000 | 2 to 1 | 33 s | 686 ms | 2,003 and 2,240 MB | 31 MB | 73 MB |

A handover's checkpoint committed 54 to 175 ms after its timestamp. Reusing a store then took 165 to 1,420 ms, and a new shard 316 to 614 ms.

A donor's profile of three handovers of about 115 MB each, in 536 samples: removing the moved rows 49%, scanning and hashing all rows 32%, loading small delta tables 12%, and building the operators 3%.

## Tested

| Reviewed version on | Passed |
|---|---|
| 3b7c4882 | The upgrades of the released directories; 40 further seeds each of faults at a handover, limited moves, and faulty caches |
| ebe6eecc | The simulation, worker, gateway and conformance suites, and the integration tests of backup, standby, pools, drains and `verify` |
| 9c13aa51 | 16 seeds each of limited moves with several pools, and with an archive |

The known-bug tests of H22b, H60 and H67 pass as plain ones. It has had no independent test, and has not run with the changes to pools from b1a7284a on.

The history check with growth under DDL and chaos ran once on ae62ea4d, with 150,378 transactions, and **failed**. Its clients predate the present cursors and producer epochs, which explains their errors.
It also reported one exited worker, without an error in the end of its log. That worker left the cluster in a drain at about that time, but the cause is not confirmed.
It reported no wrong result, and no `no_recovery`, with which the second layout had failed. The feeds' longest gaps were 2.0 and 2.1 s in the two growths, and 0.5 s in the drain, all under other faults.

## Remaining

1. The pause is linear in a donor's keyed rows. Candidates: find the moved rows before the pause and track inserts since, preload small delta tables, and read only new manifest pages (`CheckpointLoader` reads whole manifests in the pause, which grows with age).
2. Compare with the former mechanism at scale 1, young and aged. A new group computes on a cold JVM without a warm peer.
3. Only 1/n of the rows move, but a receiver downloads its donors' whole chains. Full captures in hash order, with bounds for each part, would fix that.
4. T2 stays, since undo logs do not move. It now also affects reads just before a handover, which the second layout used to serve. H22a and R68 stay too.
5. Added workers that are slower than the input now take over, and slow the whole pool. The trial could revert that.
6. The second layout had to reproduce the sealed checksum before it served. A move has no such comparison, so only the two replicas check each other.
7. A restore loads a keyless table of under 4 MB on a shard. If earlier moves have left it cold runs, a handover would wait for cold storage. This is from reading the code.
