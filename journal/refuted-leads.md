# Leads that are not bugs

Independent model-run tests listed these from reading the code or from one observation.

| Lead | Why it is not a bug | Evidence |
|---|---|---|
| A log node whose drain failed stays departed, and so does not block the drain of a second dead node | It does not block it, but since [L33](bugs/L33-drain-of-dead-log-node-with-only-copies.md) each such drain asks the running nodes for every blob of the checkpoints and the input. A departed node is not asked, so a blob that only the two have fails the drain | `LogMembershipTest.refusesTheDrainOfADeadNodeThatSharesItsBlobsWithDepartedNodes` |
| Any exception in an `AS OF` replay halts the workers | Since [H34](bugs/H34-replay-of-create-source-halts-workers.md), a `RuntimeException` on the replay's thread fails only its reads. A JVM `Error` still ends the worker, as on any thread | Reading of `ShardReplay.runTask`; no test provokes one |
| A cut-off gateway sends a revoked user's Java feed later changes | A timestamp is published only with its catalog, which ends the feed. Its earlier backlog was exposed: [S11](bugs/S11-java-feed-outlives-catalog.md) | Reading of `Publisher` |
| A restarted worker gets no shards for over 70 s | A replaced straggler gets none for 10 minutes ([workers](../docs/workers.md)) | The tester's reading; not run again |
| A `WITH HOLD` cursor gets `57P03` after 80 s without a fetch | A scan keeps its timestamp for 30 s after each page ([storage](../docs/storage.md#reading-the-past)), and then fails instead of returning other rows | Documented |
| After a feed's `FETCH`, an earlier query cursor of the block still returns its older rows | They are the rest of a result that began before the feed's event, and a cursor is insensitive, as in PostgreSQL. A query that begins afterward gets `40001` | Reasoning |
| A merge that keeps its shards on full log disks puts all state on a worker that cannot hold it | Without those shards, writes get `disk_full` instead ([H60](bugs/H60-rescaling-on-full-log-disks.md)) | A worker with 145% of its budget and spill limit answered reads, suspended nothing, refused growing writes and recovered. One whose own disk is full was not tested |
| The first read after the promotion of an upgraded standby lacks rows | It was the documented `57P03`, as far as can be told | Of about 2,100 replies in three promotions, each had the right rows or that error, and none had the error after `promote` had returned |
| `CREATE SNAPSHOT s; COMMIT; SELECT 1/0` in one simple query gets `22012` | The client has received the result of the `COMMIT`, as after `INSERT ...; COMMIT` in PostgreSQL. HTTP and Java get no earlier results, and so get `40003`. The manual now says so | `FailureAfterCommitTest.countsASnapshotCommandAsACommit` |
| An `UPDATE` of 3 million one-row chunks never ends | It took 41 s for 3 of 6 million indexed chunks on a heap of 256 MB | A run |
| A Kafka sink continues without a snapshot if its progress topic loses only idle records | The views did not change in them, so the data topic is right | Reading |
| A `float` of Connect's JSON reaches `double precision` by its shortest text | That text is the record's value, and denotes the same `float` | Reading |
| `RandomMigrationTest` fails at seeds 7075 and 7090, of 150 from 7000 on | A `numeric(9,2)` default of `'2'` becomes `2.00` in `text`, and `2` in PostgreSQL | A [documented difference](../docs/schema-changes.md) |
| `--replace` waits if two of three sequencers are gone | No majority remains, which is beyond the failure model | Documented |
| Full log disks discard the write outcomes that a table's replay or a gateway needs, so an aborted write could appear | Outcomes go only after the default retention of 10 minutes, at which a checkpoint ends them too. A read of discarded ones gets `cursor_expired`, never an empty list. A replay then stays `unavailable`, and a gateway reports `outcome_unknown` | `WriteOutcomeRetentionTest`; reading of `ShardReplay` and `WriteOutcomes` |
| Memory pressure frees a dropped table early, which ends its `AS OF` within the window | The shard then answers `timestamp_compacted`, and the gateway has the table replayed from a checkpoint | On a real cluster, dropping 5,000 views advanced the same drop horizon. Two dropped tables, one keyless, were then replayed and had the right rows. Not run with an exhausted memory budget |
| An `EXTENSION` join in a pool that skips timestamps reads a table that is ahead | It reads the table only for a change of its index. The index emits when it is flushed, and by then the scans have passed on all deferred deltas, so the join has had every row that it finds | `RandomPlanTest.matchesFromScratchEvaluationAfterSkippedTimestamps` |
| A Kafka source with an idle partition whose last record has expired stops at a gap after a switchover | The new primary verifies the offset in the old incarnation's consumer group. Only a deletion during the switchover itself is a gap, as during any disconnection | A real switchover and a later reconnection continued; `SavedGapTest.continuesInAnotherIncarnationAfterARecordedDeletion` |
| A corrupt newest segment stops the continuous archive | It does, once the archiver restarts, and must: that segment may be a promoted standby's fence. The status names the object and the remedy, a new location | `ArchiveBindingTest.reportsCorruptNewestSegmentAndContinuesInNewLocation` |
| [W582](bugs/W582-replayed-replacement-leaves-old-rows.md) remains on a replica that lags at the adoption, or on a standby with a smaller heap | The failure names the new sinks, which keep their names when they are activated, so every replica stops them, before or after the adoption | Real processes with heaps of 3 GB and 400 MB, one run each. The affected views got `57P03` until they were rebuilt, on the standby after its promotion, and no read had old rows |

## Real, but left unchanged

These are refusals or differences of form, and were not run again. None loses data or changes a row.

- `UPDATE t SET a = a - 2000000000` gets `22003` for an overflowed `integer` cell, because only an addend of up to 9 digits is applied as an increment. Smaller steps, an assignment or an HTTP `add` repair the cell.
- `START TRANSACTION` has the command tag `BEGIN`, and `DECLARE` in a script without `BEGIN` gets `25P01`.
- A table's replay needs the write outcomes since its checkpoint. If no checkpoint completed for over 10 minutes, and the workers restore within a minute after the next, `AS OF` a timestamp before that one stays `unavailable`. This is from reading.
