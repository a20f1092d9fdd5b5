# Leases instead of a list of live blobs

[docs/objects.md](../docs/objects.md) describes the result.

## Problem

The sequencers stored an id for each blob of every retained checkpoint. Each change of the topology, so once a second, built two hash sets of that list on Raft's event loop,
whose leader timeout is 300 ms. Each report and each log node's fence carried it too. Uncommitted blobs were protected by the input's fence, which stops when checkpoints stop.
That needed a list of released blobs (H65), a margin of undeletable input (H64), and a search for orphans that listed every blob of every log node.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| What Raft holds | The list, changed by deltas | The commit becomes flat, but snapshots and fences stay at 14.5 MB for 1M blobs, and each backup needs reference counts in Raft. |
| | Roots, and deletion lists from the writer | A log node with an old disk misses deletions, so it needs a full comparison anyway. A writer does not know what other groups share. |
| | **Roots, traced by each log node** | No durable collector state, and one path for all disks. It costs each log node 117 bytes for each blob of the cluster. |
| Manifests | A chain of deltas | It needs periodic rewrites, and knowledge of each manifest's structure. |
| | **A tree cut by content** | It works on opaque bytes, so the run format could change at the same time. I/O follows the change, but CPU time does not. |
| Uncommitted blobs | A second time fence | It must wait for every silent worker, or evict each one. |
| | **A write lease, whose number is in the id** | One commit when a replica starts, and one for each release. The upper 23 bits of the id's uptime were unused, so no blob file changes. |
| Feed history | A manifest root of its own | Expiry would write a manifest, just when the disks are full. |
| | A root with exclusions | Shared pages break the reference counts. |
| | **Id ranges in the lease** | One stream for each retention class expires in order, so expiry moves the start of a range. |
| Migration | Rewrite the old checkpoints' manifests | It has intermediate states, and needs disk space. |
| | **Replay the old commands into one lease** | There is no step that a kill could interrupt. Old ids are random, so commits stay proportional to the old data until it is released. |

## Measurements

Thread CPU time on 8 shared cores of a loaded machine; old and new alternately, three runs each, with the median of 7 or 8 commits in a run. The commit is the leader's encoding and
`SequencerState.applyCommand`, without Raft's I/O, for one group. No real cluster held 1M objects.

| Objects | Old commit, ms | New commit, ms | Old snapshot | New snapshot |
|---|---|---|---|---|
| 10,000 | 2.8, 5.4, 2.6 | 0.90, 0.78, 0.69 | 156 KB | 765 bytes |
| 250,000 | 134, 148, 95 | 0.63, 0.78, 0.82 | 3.6 MB | 765 bytes |
| 1,000,000 | 525, 691, 444 | 0.84, 0.71, 0.64 | 14.5 MB | 765 bytes |

That gain is the lease table's alone. The tree's own gain, with 16 bytes of payload for each object, 100 objects removed at the front and 100 added at ten positions:

| Objects | Whole tree | Changed pages | Writer's CPU | First trace | Later traces | Checking every blob |
|---|---|---|---|---|---|---|
| 10,000 | 0.4 MB | 0.30 MB | 4-5 ms | 5-8 ms | 2-3 ms | 2-3 ms |
| 250,000 | 10 MB | 0.70 MB | 41-49 ms | 64-86 ms | 3-4 ms | 21-30 ms |
| 1,000,000 | 40 MB | 0.85 MB | 181-199 ms | 309-456 ms | 4-7 ms | 93-104 ms |

The last column is why a log node sweeps in slices: it shares its event loop with the writes of input.

## Checks

`InputLogSimulationTest` passed 460 seeds. Three planted bugs show that its invariants can fail:

| Planted bug | Failed seeds | Invariant |
|---|---|---|
| Blobs that are newer than the leases are not kept | 8 of 8 | `REACHABLE_IS_RETAINED` |
| An update of the leases has no precondition | 2 of 20 | `REACHABLE_IS_RETAINED` |
| Old roots are never released | 3 of 3 | `BOUNDED_STORAGE` |

One real cluster of build 2bbc5462 was killed, upgraded, and killed again after 5 s. After a `DROP TABLE`, its checkpoint and history files shrank from 303 to 69 MB within two minutes.
It then restarted with empty caches and gave the same answers.

## Wrong guesses and traps

- The plan was to give history a manifest root. Working through the full-disk tests showed that ranges were needed for the deleted part anyway, and they then made the root unnecessary.
- A history chunk stored its age, which changes in every checkpoint and would have left no page to share. It now stores the distance to the next chunk.
- A refused checkpoint used to cause a rollback. A writer that restarts after its report now causes a refusal, so only missing history still does.
- Renaming the id's accessor dropped the writer number from the names of cached files, and every restart missed its cache. The first guess was a race between the test's kill and a commit;
  three other kill times failed alike.

## Not done

- The writer's comparison of pages runs on the worker's event loop, and `FeedHistory` still visits every chunk at each checkpoint.
- History expires without a checkpoint only while the disks are full (`ExpiryPoll`); otherwise the next checkpoint releases it.
- `ReplicaLeases` remains: which checkpoints replicas read comes from heartbeats, which saves a commit for each replica and checkpoint.
- A log node counts the references to all blobs, although it stores only its share, and traces them in one turn of its event loop after a start.
- `ObjectStore` has no directory or S3 implementation. Such a store also needs listing and deletion, driven by a `GarbageCollector`.
- `LeaseCleaner.trimLegacyLease`, for an upgrade on disks too full for a first checkpoint, has no test.
