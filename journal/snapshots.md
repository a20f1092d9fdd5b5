# Snapshots and time travel

`AS OF` reached back 60 s. The goals: a snapshot's rows by key in 100 ms, and 25 views at any timestamp of a day in 5 s. Only the chosen options were built.

| A snapshot is | Verdict |
|---|---|
| A lease on a checkpoint, as first planned | Free to create, but keyed state is a chain of unordered increments, so one lookup restores a whole table. Views' rows need the operators of the old plan, and pools checkpoint at other timestamps. |
| A copy of all rows | Independent of layouts and plans, but a day's 210 GB of postings cannot pass through a gateway. |
| **A copy that shares the unchanged runs of keyless tables** | One scan of the keyed state. Each sort buffer is one sorted run, so a lookup reads at most about a block of each. |

Names are leases, not catalog entries: a restore replays the catalog but takes leases from its base, so it could have listed a snapshot without rows. The price is that a standby does not follow them.

| Bases for | Verdict |
|---|---|
| All views | Scans at the peak for users who never look back |
| Long retentions, always whole | A static view of 8M rows would write about 40 GB a day. |
| **Long retentions, with copied deltas until they outweigh the scan** | An unchanged view still gets an entry in each round, because reading history costs time for each timestamp, also an empty one. |

## Measurements

One run of the treasury at scale 0.05 and 20,000 transactions/s, with one node of each role on 8 shared cores, timed with psql. Neither the peak nor a day of history has been measured, nor the cost of bases.

| | |
|---|---|
| `CREATE SNAPSHOT`, 2M accounts and 250 views | 4.1 s; the run's longest stall was 76 ms |
| Three lookups by key, the first cold | 71, 12 and 9 ms; after a restore onto 3 shards instead of 2, 197, 32 and 18 ms, with the same answers |
| 25 views with bases, about 70 s back | 0.33, 0.26 and 0.22 s, equal to the read at that time |

## Not done

- With cold storage, `ExportWriter.commitManifest` must list its blobs as cold.
- `HistoryWorkload` has run only one seed with pools and one without. It does not assert that a base or a shared run served a read, and has no restore.
- `FeedHistory.findChunksAfter` is linear in the chunks, which will matter for a day at the peak.
- Each view of a request reads its history separately, and `ViewRewinder` allocates an array for each row.
- R226 for tables needs `CheckpointRetention` and `AsOfScans` to leave out the catch-up. R4 needs a base at an error's start, R46 one before each suspension, and R6 the grants of dropped relations.
