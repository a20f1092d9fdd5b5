# A mirror equals its upstream, or says that it does not

## Problem

Reproduced on release 0.1.0: a new source's table read as empty, `BEGIN; TRUNCATE partition; INSERT ...; COMMIT` published 2000
between 1000 and 1000, and `char(11)` values matched nothing. A snapshot was one transaction of at most 1 GiB, which is about 22M of
the treasury's 40M accounts. An upstream that was restored from a disk snapshot was followed as if nothing had happened.

## A snapshot of any size at one timestamp

Only the last option was built.

| Option | Verdict |
|---|---|
| Raise the limit of a transaction | One step would compute all views over 48M rows, and every other view would wait for it. |
| Load a shadow table, backfill shadow views and switch | The old contents stay readable, but it doubles all dependent state, and the switch needs the difference of every view for the feeds. After a gap the old contents are wrong anyway. |
| A flag in the catalog | Not atomic with the source's position, and not fenced by its sequence numbers. It also vanishes with `DROP SOURCE`, which would reveal half a table. |
| **Load in place, while a row of a system table puts the table and its views in error** | Reads, feeds, `AS OF` and sinks already handle a view in error. The row is written in the source's own transactions. The price is that a later snapshot also makes the views unavailable. |

The first row must exist at the timestamp of `CREATE SOURCE`, before any connector runs, so shard 0 inserts it when it sees the
catalog. Review found that a source dropped before its first lease then hid its table for good, because cleanup was driven by leases.

Tables load smallest first and are cleared largest first: exchange rates that arrived last would join with everything in one step.
Deleting by position range would be cheaper than reading the keys back, but the positions of a keyless table depend on the layout,
and published deltas must not.

## Changes that replication does not report

The check every 5 s found them, but too late. It now runs before each batch is sent, after the batch's transactions have become
visible: a commit reaches the walsender before queries see it. It is skipped if no transaction has ended since the last one.

The saved state is one hash of all partitions. To recognize "only new partitions", the check removes the newest ones until the
hash matches. That kept 0.1.0's stored values, and works for enum labels too. A new partition is harmless if it was empty:

| Evidence | Verdict |
|---|---|
| No row is older than the attachment | Wrong: an update after the attachment hides an old row, and a subtransaction before it has a newer id. |
| Its file is empty | Right, but the first insert usually arrives before the check. |
| A column's catalog row has the same transaction and command id as that of `ctid` | It was created as a partition, since `ATTACH` updates every column's row. |
| The row at `(0,1)` came from a streamed transaction after the attachment | Wrong, since `VACUUM` frees that slot; [removed](bugs/L6-attached-partition-rows.md). |

`VACUUM FULL` and `TRUNCATE` of a partition both replace its file, and `reltuples` tells them apart only until the next `ANALYZE`. A
row from before the last check proves that nothing was truncated. An empty partition has none, so the source remembers which are empty.

`SET UNLOGGED`, a write and `SET LOGGED` leave only a new file, like `VACUUM FULL` and `TRUNCATE`. A snapshot for every new file
would be right, but would follow each `TRUNCATE`. Any one of these avoids it:

| Evidence | Verdict |
|---|---|
| The publication names the table | Right: PostgreSQL then refuses `SET UNLOGGED`. |
| The TOAST table has kept its OID | Right, also across a disconnection: only `ALTER` replaces it. |
| A row is older than the last check, or the file was and is empty | Right while connected. |
| A streamed `TRUNCATE` made the file | Wrong alone: bulk loads run `TRUNCATE; SET UNLOGGED; COPY; SET LOGGED` in one transaction. Requiring a first row newer than the `pg_class` row was [wrong too](bugs/W14-mirror-keeps-what-upstream-lacks.md); the file must be empty. |

The wait for visibility first gave up after 2 s and checked the old catalog, which a slow synchronous standby turned into a wrong
total. An unbounded wait would block the upstream's commits if it counts the source as that standby. A timeout now ends the attempt.

`INHERITS` children are refused rather than merged. Keys are not unique across them, and `TRUNCATE` of one child names no rows.

## A restored upstream

The first idea was to save the timeline and compare the switch point with the position. A disk snapshot that starts with crash
recovery stays on its timeline, though, and once its log has passed the position nothing in its identity differs. But the restore
also takes the slot back to before the fork. So the stream starts at the slot's LSN instead of the saved one, and the last
transaction that it repeats must be the last applied one, by end LSN and commit time. That needs no timeline, and a plain crash
passes it.

## Lag

Every 100 ms the source notes the published timestamp and then the upstream's flush LSN. Once the stream has passed that LSN, it
saves the timestamp with its data. A bounded read looks that value up at its own timestamp, and only if the cached one is too old.
The upstream's clock is not involved. On an idle source, 60 of 60 reads passed at each of the bounds 1 s, 500 ms and 300 ms.

pgjdbc uses the status interval, then 500 ms, as the socket's timeout, and ignores a timeout in the middle of a message. That is the
likely reason why a pause of 1.2 s cost 11 to 45 s: the garbled stream counted as a permanent failure, with a doubling delay. The
interval is now 20 s, and the source sends its own status.

## Load and rate

`benchmarks/postgres-source.sh`, on a shared 32-core machine. Each row is one run, and the load average makes them incomparable.

| Accounts | Load average | Segments in flight | Load after the kill | Catch-up, transactions/s | Unlimited `pgbench`: upstream; mirrored |
|---|---|---|---|---|---|
| 2M | 40 | 1 | 17 s | Too short to measure | 18,200; 17,000 |
| 4M, under `jstack` | 46 | 1 | 47 s | 29,700 | 17,500; 17,300 |
| 40M | 80, and 240 in the last phase | 8 | 247 s | 33,000 | 7,500; 6,800 |

Stack samples of the 4M run showed the snapshot mostly waiting for the workers to publish the previous part, and the catch-up waiting
for the one segment in flight in about 40% of the samples. The gain of 8 segments was not measured by itself. The first runs failed
their check: the sink created its tables before its first snapshot, so the poller saw them empty.

With 512 MB heaps, 7,000 rows of 100 KB first killed both workers, whose text was still on the heap. With the value pool off the heap they
load, and so does a streamed value of 100 MB, as an error in its cell.
