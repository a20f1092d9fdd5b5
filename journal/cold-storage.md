# Old runs and feed history leave the log nodes

[docs/cold-storage.md](../docs/cold-storage.md) describes the result.

## Problem

`postings` and its joins take about 23 bytes a transaction, in three copies: 75 GB an hour at the peak. A day of feed history is larger still.

## Options

Unless stated, only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who reads the store | Workers and gateways, by a new kind of locator | One hop less. Every reader needs credentials and a second path, and each move rewrites manifests. |
| | **The blob's owners among the log nodes, on a miss** | Ids stay the same, so queries, feeds, snapshots and backups did not change. |
| Which objects | The archive's packs | No second copy. But bases expire and are repacked under the backup's retention, and a standby shares them. |
| | **One object for each blob** | Its name follows from the id, so there is no index. Data that is also archived is stored twice. |
| Who decides | An elected mover, with a watermark in Raft | One upload, but a new protocol with its own failover. |
| | **Each log node, from the manifests that it already traces** | Idempotent and without durable state. It costs up to three reads for each object. |
| What is cold | Whatever is old | The runs of joins and the bases of chains are old too, and steps and restores need them. |
| | **What the writer marks** | A reference of the kind `COLD`. Any other reference keeps the blob local, or recalls it. |
| Copies of the cluster | The incarnation is part of the name, and a copy duplicates what it needs | Built first. A block-level clone begins no incarnation, so it deleted the original's objects. |
| | The same for each epoch | Every restart would copy all objects. |
| | The first successor of an epoch inherits its objects | A clone that starts while the original is stopped wins, and deletes them. |
| | **Each epoch claims what is older than its start** | Nothing is copied. No rule can tell a restart from a clone, so only the operator can release older objects. |
| Scans during an outage | Recall the table before the statement is logged | Closes the gap, but the table may not fit the log disks. |
| | **Refuse them while a log node's probe fails** | Leaves the statements that are running (R255). |

The collector now counts 64-bit fingerprints in primitive maps instead of ids in a multiset. By arithmetic that is about 30 bytes for each blob instead of the measured 117; it was not measured again.

## Measurement

One run on loaded cores: 205 MB in one table, three log nodes, a directory, and a worker without a cache.

| | Before the move | After it | 90 s after `DROP TABLE` |
|---|---|---|---|
| Checkpoint files on a log node, MB | 201 | 16 | under 1 |
| Cold storage, MB | under 1 | 188 | under 1 |
| Three scans, s | 3.0, 1.7, 1.5 | 1.5, 1.5, 1.2 | |

The simulation passed 40 seeds with a failing store. A wrong guess in the first test was that an evicted blob is gone: until its file is compacted, a restart finds it again, and the next sweep evicts it once more.

On processes, with MinIO, workers without a cache and PostgreSQL as the oracle, ten minutes of kills, rescalings and outages of the store gave no wrong answer. That run showed that the first
claims were all 0: they had the uptime of the input's fence, and not the cluster's. Another run renamed the directory during a sweep, and a node wrote an object below the empty path and evicted its copy. It now
reads its first claim between the two.

## Not done

- The peak load was not tried.
- A step that is scanning moved runs when the store fails waits for it. A backfill should log a step only once a replica has its parts on disk.
- A standby begins no epoch, so a block-level clone of one has the same owner id.
- A restore writes all blobs to the log nodes before any moves.
- Each sweep lists all objects, and a worker's manifest still lists every part. Encoding, decoding and comparing it, and `PartAccess.cacheCheckpoint`, run on the event loop at each checkpoint.
  Moving them to another thread is the next step; pages that share their decoded runs would remove the cost.
- A log node still rereads its own blobs after a start. Cold storage bounds those, except for the runs of joins.
- Runs share segment files with short-lived increments, so compaction copies them. A `BlobKind` of their own should save disk writes.
- Rewriting a chain, once its increments outweigh its base, is the other large part of the checkpoints' writes.
