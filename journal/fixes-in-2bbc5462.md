# Changes of behavior from build 5d6bf181 to build 2bbc5462

The [changelog](../CHANGELOG.md#build-2bbc5462) has the upgrade steps, and `bugs/` a note for each id.

## Views and SQL results

- Catalog format 4 stores a view's and a retention's time zone, and a nonce for each new user. Formats 2 and 3 are still read.
- A retention on a `timestamp` column uses the time zone of the session that sets `retention_column`, and so does that column's default, for every writer. If the default names a zone, as `now() AT TIME ZONE 'UTC'` does, the retention uses that. Existing retentions stay in UTC; if the column holds local times, run `ALTER TABLE t SET (retention_column = ...)` in that zone. Rows that expired early cannot be recovered.
- Fixed wrong rows in views that were merged into a family although they differ, or whose constants had another type than their column; in bounds on `rank()` and `dense_rank()` over a `LIMIT`, `DISTINCT ON` or window with ties; and in `RANGE` frames with an offset of months, or of days in a time zone.
- A runtime error in a partition key, in a group key of `min` or `max`, in the argument of `count`, or below the `LIMIT` of a view with similar views, is reported instead of changing other rows' results.
- Views are merged into one aggregate or join only up to 1,000 stored columns, and a view with a regular expression or another call of unbounded cost is merged with no other. Such views use more memory.
- `INSERT ... SELECT ... ORDER BY ... ON CONFLICT` and `DISTINCT ON` over an ordered subquery keep the row that PostgreSQL keeps. Rows that earlier statements chose wrongly stay as they are.
- `HAVING` recognizes a group key that is a `NOT IN` or `ALL` subquery.
- `FILTER` guards all operands of its aggregate, and `CASE` guards correlated subqueries and comparisons with `now()`. Another view's failing group key no longer puts a view in error.
- With grouping sets, an expression that repeats a key in another form (`mod(a, 2)` beside `a % 2`) gets `0A000` if other keys determine that key. Write both alike.
- `sum` and `avg` of `least` or `greatest` with a NULL operand no longer round. Array constants keep non-ASCII spaces. Clauses after a parenthesized query merge into it as in PostgreSQL, and a repeated `ORDER BY`, `LIMIT` or `OFFSET` gets `42601`; use a subquery.
- `ORDER BY name COLLATE "C"` sorts by the input column, not by an output column of that name, unless PostgreSQL would reject the input column there. `ANY` and `ALL` no longer round an array's elements to `real`. A NULL conjunct guards the others in queries, writes and feed filters, as it does in views, and so does a NULL below `NOT (a OR b)`.
- A value beyond a function's range, such as a `numeric(400)` that no double can hold, is an error of its row. In a write's scan of a large table it halted all workers at every start; such a cluster starts again.
- As in PostgreSQL, SQL rejects a numeric date that begins with its day (`'13/02/2024'`), `'3-Feb-24T02:30'`, `trunc` of an untyped value, and an `ARRAY` of only untyped values beside an operand that is no string. Use `to_date`, a cast such as `ARRAY['2024-01-01']::date[]`, or `IN`. Stored views, logged writes and `COPY` keep accepting them.
- `lag`, `lead` and `nth_value` keep their offset if a key of the window is an equal constant. Views with such a window are rebuilt.
- A plain view's `generate_series` of calendar days keeps the offsets of its bounds, and gets `0A000` in a zone that skips one of its local times; put it in the query or in a materialized view. An aggregate belongs to an outer query even if a constant condition removes that query's columns. `ON CONFLICT DO UPDATE ... WHERE false` gets `21000` for a key that is proposed twice.
- At the first start, views are bound and planned again (binding revision 3). Until then no view is served and `/health` fails. Those whose rows may change are rebuilt, and suspended views are tried once more: retry reads that get `unavailable`, and subscribe without a cursor after `cursor_expired`. A stored view whose text this release refuses reports `0A000`; run its text to see why, and recreate it. So does, rarely, a view whose time zone cannot be recovered from its plan.
- A deeply nested statement within the limits no longer gets `54000` at random on a gateway with a small heap.
- An expression whose generated code exceeds 64 KB is interpreted. In a write it halted all workers at every start; such a cluster starts again and applies the write. `REFRESH` a view that was suspended for this reason. An expression within the nesting limits no longer overflows a worker's stack, and an unexpected exception of a function is an `XX000` of its row.
- In a query `AS OF` a time between two timestamps, `now()` is the earlier timestamp, so the query agrees with views and retentions (W54).
- A view that an upgrade has rebuilt can be read `AS OF` a timestamp between the last checkpoint and the upgrade (R110).
- Writes in a log of 0.1.0 replay with that release's functions and casts, so they keep their outcome.
- A plain view's `generate_series` over `timestamptz` gets `0A000` from a session in whose zone it would have other rows. `log10` with two arguments, `like()` with three, `"trim"()` and `ilike()` are rejected as in PostgreSQL.
- If a lone `CREATE MATERIALIZED VIEW` fails at a limit in an operator that existing views would have shared, those views are rebuilt at once instead of staying suspended.
- A `CASE` in an outer join's `ON` guards a subquery over both sides, and a NULL `a` guards `b` in a `NOT (a OR b)` that reads an enclosing query. Such views are rebuilt.
- The earlier operands of `coalesce`, `AND` and `OR` guard a subquery that can fail. Such views are rebuilt, and may use more memory. A few subqueries in a nested `CASE` no longer get `54000`.
- A `GROUP BY` expression that contains a subquery is recognized below `CASE`, `coalesce`, `AND` and `OR`. A statement that the operand guards of its plain views would make too deep reads them without those guards.
- A query that compares a key with a failing constant, as `id = 1 / 0`, reports the error instead of omitting rows.
- February 29 of a leap year BC is accepted in ISO form. Run `ALTER SOURCE ... RESNAPSHOT` if a mirrored cell with such a date is an error.
- The upgrade keeps a stored view whose plan the new guards of subqueries would make too deep, with the guards of build 5d6bf181. `AS OF` a timestamp before the upgrade reads a plain view that the upgrade corrected. `TRUNCATE name *` is accepted.

## SQL transactions

- A block that has both queries and awaited writes gets `40001` where one of PostgreSQL's row locks would have changed its outcome. Retry such blocks. Increments alone still never conflict. Each awaited write costs a quorum read.
- An aborted `TRUNCATE` no longer lets other statements of its timestamp commit unchecked. A SQL transaction's last change segment has version 3; older logs replay with their original outcomes. Cells that such a statement turned into errors are not repaired: overwrite them.
- A transaction fixes its isolation level and `READ ONLY` when it starts. `SET transaction_isolation` and `SET transaction_read_only` last for that transaction only; use `default_transaction_isolation` and `default_transaction_read_only` for a session. A change after the first query gets `25001`.
- A freshness-bounded read does not go below the snapshot that a failed or rolled-back write has shown its connection.
- `TRUNCATE` accepts `ONLY`, `RESTART IDENTITY` and `CONTINUE IDENTITY`, which have no effect.
- `now()` in a write is the cluster's time, not the gateway's clock.
- `COPY` loads a file that is valid under its options as PostgreSQL does, and guesses only where no value can be lost. It now refuses mixed line ends, extra empty fields in only some rows, an empty line among the values of one `NOT NULL` column, and undeclared commas without a matching header. It accepts trailing rows of only delimiters for any table.
- `POST /v1/sql` and the Java client's `execute` answer `outcome_unknown` if a script fails after one of its transactions has committed. Their bounded reads never go below the client's own commits.
- An open transaction loses a revoked grant at once, `READ` included.
- A block no longer takes another connection's new relation for one that it has created, and reads one definition of each view.
- An untyped parameter whose uses in different clauses infer different types gets `42P08`; use two parameters. A `bpchar` parameter follows PostgreSQL's rules for trailing spaces, so a query that compares it with a `varchar` key [scans](../docs/postgresql-protocol.md). `DISCARD ALL` inside a block gets `25001`. A cursor `WITH HOLD` ends at a rollback, and its query's error fails the commit; for that, `DECLARE` runs the query to its end first.
- A cancel request ends a script, a portal keeps its rows after a pipelined write, a Close or Parse after a failed write has no effect, and `TRUNCATE` or a named Parse no longer makes a pipeline conflict.
- The Java client's point queries follow a view's `ORDER BY` and wait for its backfill.
- `max_write_work` also holds for rows that arrive concurrently, and counts the rows that many scanning statements pass over: such a batch on a large table gets `54000`.
- A transaction with DDL and a large write commits while other tables, or other keys of its tables, are being written.
- `lockstep.missed_updates` includes keys beyond their column's length or range, and integer keys written as `7.0`.
- A checkpoint's plan state has version 3, with the recent row locks. Older checkpoints open unchanged.
- An `UPDATE` by a `bpchar` parameter records no missed update if a key with trailing spaces matches. It logs a new kind of change; older logs replay as they did, and rows that were recorded stay.
- `ROLLBACK` never fails with a statement timeout.
- An untyped parameter that is used several times takes the type of its first use, as in PostgreSQL, also if that is text. `VALUES ($1::text, $1::bigint)` stored `7` for `007`; values that were stored this way cannot be repaired automatically. `WHERE name = $1 OR id = $1` now fails as in PostgreSQL; cast the later use. `42P08` is limited to the cases in docs/postgresql-protocol.md.
- CSV `COPY` into one text column stores a last line `\.` that has no line end. With `HEADER`, a line after leading empty lines is skipped only if it has the table's column names; otherwise the file is refused.
- `AS OF` reads a view that has since been dropped or rebuilt, unless its rows are freed and its query may break ties. A rebuilt view's catalog entry keeps its first creation version, and the sequencers' snapshots keep dropped views' definitions; older data opens as it is.
- The rows that `AS OF` reconstructs for a view count as the query's heap, so more than about five large such reads of one user get `overloaded` instead of filling the gateway's heap (H37).
- An HTTP connection whose input has overflowed no longer uses memory for further pipelined requests.

## Producers, logins and the Java client

- The Java client refuses a short text that ends in U+0000, which it stored without that character, and no longer refuses two large changes as one.
- Concurrent requests get distinct tokens. Existing tokens stay valid.
- An HTTP or Kafka insert with `"row":null` is refused. Send `"row":{}` for a row of defaults.
- In the Java client, a callback waits for another thread's open transaction for at most the request timeout, and `Producer.close(timeout)` for at most its own. Host names may have underscores.
- A refused HTTP or Java client connection gets its error instead of a connection reset. HTTP requests may be pipelined to any depth, and uploads that exceed the memory for waiting input get `overloaded` instead of being disconnected.
- A Java producer from `createProducer(id)` is no longer acknowledged for another instance's equal transaction. A transaction that was sent again after a failover, and then meets a later instance or is refused as the first of its id, fails with `OUTCOME_UNKNOWN`. Transactions that were acknowledged and not applied cannot be detected afterward.
- An HTTP producer gets `outcome_unknown` (still 503) in place of `overloaded`, `disk_full` and other retryable errors, since an earlier attempt may still apply. Its error status closes the connection, so pipelined requests are not applied without their predecessor. Its lines are no longer submitted once its connection is closed.
- The refusal of an HTTP producer's line is logged by the sequencers (a new command, snapshot part and entry field; older files open as they are). After later DDL or a `GRANT`, a request for that number or a later one on a connection that has been idle, or has waited for a paused gateway, since before the refusal gets `outcome_unknown`. So does a request that skips a line which has just failed on its connection. Send either again.
- `sequence_gap` is logged too (a new command, snapshot part and entry field), so that a paused or partitioned gateway does not apply an abandoned attempt once the gap is closed. Other refusals of an HTTP producer wait up to 500 ms until all gateways know of them.
- `/health` lists the connectors only to a request with credentials; its `status` is unchanged. Give credentials to a monitor that reads the list.
- A user created from now on inherits no producer ids or tokens from a dropped user of that name. Existing users keep their sequences and tokens. Setting a password, even to the same verifier, revokes all tokens for good.
- After `REVOKE`, `DROP USER` or the end of a token, cursors and feeds no longer deliver the rows that the gateway has buffered.
- Dropping or replacing a relation no longer gives an open block or cursor the access that a `REVOKE` took. A user's catalog entry ends with a count of revocations, which older entries lack and which reads as 0 there.
- HTTP requests, uploads and feeds end with their password or token, also if they began earlier. A gateway's wrong clock no longer restores revoked or expired tokens.
- A gateway that has not reached the sequencers for 5 s refuses bounded reads, and its `AS OF` reads and cursors wait. Its `/health` fails, and Java clients and HTTP feeds leave it. With several gateways, `execute` has a connection of its own.
- A Java transaction that a listener or callback left open on an event loop could store another row's text, uuid or large numeric. Such values cannot be detected afterward.
- A Java point query `AS OF` no longer reads a plain view that was created or replaced later.
- A string with an unpaired surrogate is refused by the Java client, `/v1/sql` and `/v1/query`; it was stored with `?`. Keys that were merged that way cannot be recovered.
- Writes that repeat long texts no longer fail or exhaust a gateway's heap. A repeated text above 128 KiB now counts toward a transaction's 1 GiB once for each row. A Java producer can send a change of up to 30 MiB, and a larger one throws at once.
- Queries, feeds and uploads together take at most 7/8 of a gateway's heap. Beyond that they get `overloaded`; their limits used to add up to more than the heap.
- An HTTP upload saves each line once it is complete. One user's uploads may hold three quarters of the memory for unsaved transactions, and unread replies count toward their user's query memory.
- An open HTTP upload sees tables that were recreated, and grants that were made, after its start, also on a gateway that was paused meanwhile.
- An HTTP or SQL transaction whose upload takes more than 10 minutes gets `limit_exceeded` instead of a retryable `timeout`.
- A Java commit that failed with a refusal can no longer be applied later, however many other refusals follow. The sequencers' log has a new command for this, and their snapshot a new field; older files open as they are.
- A call of the Java client that waits for a gateway throws `IllegalStateException` in a listener or callback, where it could deadlock. Move such calls to another thread. An exception from `handleReconnect` ends its own subscription, and no longer stops failover for the others.
- A Java feed without a cursor ends with `VIEW_DROPPED` if its view is dropped during a failover. Upgrade the gateways before the Java clients: earlier clients keep working, but an earlier gateway refuses this client's feeds.

## Feeds and reads

- Each timestamp's checksum is committed before it is published, so a differing replay expires bare cursors even after the loss of all gateways and workers. This adds a quorum write to the latency of events, strict reads and SQL writes.
- A block or cursor keeps its timestamp while the timestamps catch up after an outage of all workers.
- A scan, cursor or feed snapshot that is unfinished when the workers roll back gets the retryable `unavailable` (`57P03`). Soon after a rescaling, it could miss and repeat rows of a table without a primary key.
- A cursor can carry a [fingerprint](../docs/guarantees.md#restores-and-other-clusters), with which any other cluster or differing history refuses it. The Java client presents it by itself (`ChangeEvent.getFingerprint`, `withCursor(timestamp, fingerprint)`); HTTP and SQL feeds show it with `fingerprints`. Older Java clients keep working; upgrade the gateways before the clients.
- A view that is suspended at timestamps that may have been published (after a restart with a smaller heap, with a silent replica, in a rescaling or by an upgrade) ends its feeds with `cursor_expired`, instead of giving those timestamps a second outcome. Stored failures have a new flag, which earlier releases cannot read; failures that they stored are not marked.
- A cursor within a view's error stays valid for the retention: the withheld changes are kept for up to an hour, not counting outages. In an older error a feed continues until the error ends. Feeds with different retentions resume together.
- Another feed's error no longer shortens a feed's `min_interval_ms`, and a filter ends a feed only for a row that the feed would be sent. A subscriber may pause in its snapshot for up to 10 minutes.
- Subscribers that resume during view errors no longer stall reads. Snapshots of views in error share a sixteenth of a gateway's heap; further ones get `overloaded`.
- An `EventSource` that reconnects without a cursor gets `view_dropped`, not a snapshot, if its view was dropped and created again.
- A read with a freshness bound is refused at once if its view is backfilling, or if its `min_timestamp` is unpublished and over 1 s ahead or output has stalled.
- A revocation also discards the queued events of a feed that another failure had already ended. An HTTP feed checks its token or password before each event.
- A gateway whose clock is behind no longer understates staleness while timestamps catch up after an outage.
- An error names a row's key only to a user with `READ` on its table. `AS OF` before a plain view's creation, or of a negative time, is refused. `REFRESH` always needs `ADMIN`.
- A gateway that has not reached the sequencers for 5 s disconnects Java feeds, as it does HTTP feeds. They resume by themselves; a snapshot in progress starts again.
- While the sequencers answer slowly, HTTP and Java feeds hold their events for a quorum read instead of being closed repeatedly, and a Java login's quorum read does not count towards its 10 s (part of H66).

## Sources and sinks

- Connectors stay on their gateway while timestamps catch up after an outage. A gateway that has just started waits 4 s before it takes one over.
- A PostgreSQL mirror could diverge unnoticed, and that cannot be repaired automatically. Run `ALTER SOURCE name RESNAPSHOT` once if its
  upstream has attached partitions, has truncated a partition in the transaction that created it, has renamed enum labels, has used
  `SET UNLOGGED`, or has texts with trailing spaces beyond a mirrored `varchar(n)`; or if its table's retention was ever reset or lengthened.
- A PostgreSQL source takes a new snapshot in more cases: a partition that is written at once when it is added, or a mirrored partition under
  `publish_via_partition_root` that is reloaded after `TRUNCATE`, unless its rows are provably the streamed ones (see docs/postgresql-source.md); a new enum label inside a domain, range or composite
  type; and a reset or lengthened retention. One that copies a range of an enum or composite type takes one at the upgrade.
- A source with a partitioned table applies all upstream transactions between two reads of the upstream's catalog as one.
- A PostgreSQL source fails if the upstream's key is invalid or has a generated column, or if one row's copied values exceed about 30 MiB, which is a gap (R76). A text that
  exceeds its `varchar(n)` only by spaces is `unrepresentable_source_value`, or a gap in a key. Columns that are not copied may have any size.
- The lag of a source on a PostgreSQL standby includes the age of the last replayed commit, so it also grows while the primary is idle. A Kafka
  source confirms its leaders with the other replicas, which its gateways must reach.
- A Kafka source has a gap if its last applied record is deleted while it is disconnected. Run `ALTER SOURCE name ACCEPT GAP`, which loses
  nothing unless Kafka did. Compaction is detected under any cleanup policy, transactional topics may be compacted, and `DESCRIBE_CONFIGS` is no
  longer needed. Brokers must be of release 2.7 or later.
- A compressed Kafka record above 64 MiB is malformed. `start_offsets` apply only at a source's first start, and must name existing partitions.
- Records that a Kafka source has skipped or applied twice cannot be repaired automatically. To reload, drop the source, truncate its tables and create it.
- With `sslrootcert`, the `sslmode`s `prefer` and `require` verify the server's certificate. Remove the option to connect without verification.
- A sink keeps changes above 16 MiB in the gateway's `java.io.tmpdir` until they are complete. `instance_id` in `lockstep_cursors` gains two
  parts, a hash of the tables' OIDs and the cursor's epoch. If a running copy of the cluster has ever reached a sink's database, run `ALTER SINK name RESNAPSHOT`.
- While a sink awaits a new snapshot, `cursor_timestamp` stays that of its old rows instead of 0, and `lag_ms` is NULL.
- A Kafka source drains a backlog more slowly: at about half the rate in one comparison on a loaded machine.
- A PostgreSQL source takes a snapshot if a new partition is written while its table is briefly a partition of another published table (L28). A mirror that has already lost such rows needs `ALTER SOURCE ... RESNAPSHOT`.
- A PostgreSQL sink leaves its tables to a running copy of its cluster also after `RESNAPSHOT`, or if one copy has recreated the sink (W42).
- A PostgreSQL source merges transactions, as for a partitioned table, while a table has had an `INHERITS` child since its last `ANALYZE`, and until it has passed the child's removal. It no longer publishes states without a former child's rows (W43).
- `TRUNCATE` and reload of a mirrored table causes no snapshot while the source lags or is disconnected, at any size; docs/postgresql-source.md has the exceptions (R37).
- A standby's slow clock no longer understates a PostgreSQL source's lag. A Kafka replica that does not answer no longer delays each fetch by 500 ms.
- An upstream table that is dropped and created again, as by `pg_restore --clean`, is a gap also if the source has seen it missing (L30, L43). So is a database that is replaced by a copy from a template (L46, R100), or altered while the source awaits a snapshot (R99). So is an upgrade while the source awaits or copies an automatic snapshot, or applies a large transaction, since it cannot rule out a restore. Run `ALTER SOURCE name RESNAPSHOT`.
- A mirror no longer loses a row whose update is in flight when its first retention is set (L35), or rows written while it is briefly a partition of a root with a row filter, or while it or its root is briefly published with one (L34, L42, L45), or its root is briefly outside the published schema. A mirrored partition whose root is published through another schema takes one snapshot after the upgrade. A mirror that has lost such rows needs `RESNAPSHOT`.
- A failed Kafka source shows its saved `position` (W47). A sink's `application_name` ends in the cluster's epoch, so that a copy of the cluster does not end its sessions (H38).
- `/v1/status` has `is_source_lag_unknown` for a view whose source has never caught up, and the console marks it as stale (W48). The console labels only a single query "As of" (W49), and restores no SQL with Back or a reload (S10).
- A restore of the upstream is a gap also while a PostgreSQL source awaits an automatic snapshot, or together with `SET (publication)` (L37). So is one during an interrupted automatic snapshot or large transaction (L40). Until that snapshot is complete, the source keeps a second, physical slot that retains no WAL.
- `ACCEPT GAP` reads the records that have refilled a partition without a last applied record (L38). Records that it has skipped need a reload.
- A refill of a Kafka partition that had no record before the source's position is a gap (L39, L44), and so is the return of its deleted records. Records that the source has skipped need a reload.
- A refill that is trimmed to a Kafka source's position in the middle of a batch is a gap (L20). `ACCEPT GAP` repeats no records behind a slow broker (W61). A rejection at a reused offset keeps the earlier error in its row (R58).
- A copy of a running cluster ends no session of the original's sink while that is running (W58). After a power loss, a sink may therefore start 12 s later. A sink takes a foreign cursor after 12 s instead of 4 s, and ends a session that has stalled in a transaction for 15 s (H42).
- A dropped source ends its own walsender after a network partition, and so drops its slot (R54). The proof of a reload keeps no table lock, so it no longer deadlocks with the upstream's transactions (R55).
- Setting a Kafka source's `sslrootcert` with a plaintext `security_protocol`, which ignored it, is refused, and so is `RESET (security_protocol)` while it is set (S12). Existing sources are unchanged: check that those with a certificate use `ssl` or `sasl_ssl`.
- A sink takes a snapshot if a table was replaced while it was disconnected (W67), and once after the upgrade, since an earlier cursor does not identify its tables. A mirror with a retention no longer gives a row the TOAST value of a deleted row whose key it took (W66). Tables that either has affected need `RESNAPSHOT`.
- A mirror takes a snapshot when an object that a `reg*` or `aclitem` value names is renamed or dropped (W80), or loses its name to a reloaded `search_path` (W90, W92), but not for a qualified name whose table has a namesake in another schema (R113) or new passwords alone (R114, H69). A source with such a column takes one snapshot after the upgrade; see [its limits](../docs/postgresql-source.md#object-names).
- A source refuses a partition whose own key is `DEFERRABLE`, in which an update of several keys lost rows (L48). Attach it again with an immediate key; a snapshot follows.
- A mirror takes a snapshot after a reverted swap of column names (W81), and after an attribute of a composite type was added and dropped (W82). A source whose composite types have dropped attributes takes one snapshot after the upgrade. After an earlier reverted swap, run `RESNAPSHOT`.
- A snapshot no longer keeps the rows of a partition or child that was attached only during it, or of a schema, table or column that briefly had a copied name (W87, W88). A mirror that has such rows needs `RESNAPSHOT`.
- While the upstream retains a [deleted membership](../docs/postgresql-source.md#deleted-memberships) of a mirrored partition or its ancestor, each reconnection causes a snapshot (L45).
- A sink takes a snapshot if the index on `lockstep_row_hash` is dropped or created, which removes the rows of a restored dump (W79), also in a database that was created again (W83). It scans its tables for such rows at each connection and after insertions by other sessions (W89), and periodically if they lack that index (W84) or `track_counts` is off (W91). A sink whose table already has them needs `RESNAPSHOT`.
- A killed gateway leaves none of a sink's temporary files (R36).
- After `DROP SOURCE`, the source's gateway keeps trying to drop the replication slot on an upstream that is unreachable or refuses its login (R43), but leaves one that another cluster has created or advanced (R88). Drop the slots that earlier builds left with `pg_drop_replication_slot`.
- Resetting or lengthening a mirror's retention makes its tables unavailable from that statement's timestamp until the new snapshot, also while the upstream is unreachable (W44).

## Workers, console and tools

- Deleting the `min` or `max` of a group with millions of values, or the first rows of a view with `LIMIT` again and again, no longer exhausts the workers' heap (H55, H57). The rows that such views keep in reserve count toward `max_operator_heap`, and with a small heap their groups are scanned more often.
- Duplicate rows in a window partition or a `string_agg` group count toward `max_operator_heap`, and the paddings of `varchar` keys toward `--memory-budget` (H56). Joins consolidate rows of over 128 columns in smaller groups. Each could exhaust a worker's heap.
- A window partition or `string_agg` group that shrinks frees its unused heap. Many of them could exhaust a worker's heap (H68).
- Checkpoints resume on full log disks that hold files of expired input from over 65 s before the newest checkpoint, which are now deleted (H64).
- Deleting a few very large rows among many small ones, or shortening large texts, frees their checkpointed copies on the log disks (R89).
- In a rescaling, a shard no longer keeps the memory of other shards' texts (H59), and the space of deleted texts counts as free (H61). Either could leave all writes refused at the spill limit until a restart. A new shard now reads the checkpoint of a shard that is split twice.
- Thousands of wide rows with one join key, or thousands of views with integer keys below 65,536, no longer exhaust the workers' heap. A cluster whose workers exited for this reason at every start starts again.
- If feed history fills the log disks, checkpoints and writes resume once its views are dropped or their retention has passed. Log nodes keep 96 MB free of large history blobs, instead of 32 MB.
- A view that DDL moves to other operators while it is in error is rebuilt, and its feeds end with `cursor_expired`. Earlier releases corrupted such a feed, and could send wrong snapshots to subscribers that connected together, or after a `REFRESH`. Have long-running subscribers take a new snapshot, and recreate sinks.
- Linear work of up to 500 µs a row in one timestamp no longer suspends a view; it delays all views instead. `DROP` interrupts a view's slow timestamp only if no view is created with it.
- A view that only a pending layout cannot compute restarts a rescaling at most twice.
- The upgrade rebuilds views that join one derived relation twice, since a large transaction could corrupt them. Their feeds end with `cursor_expired`.
- Checkpoint parts and manifests may span several blobs. A cluster whose workers exited at each checkpoint with `sizeBytes=... exceeds limit=67108864` starts again. Earlier releases cannot read the new checkpoints.
- `POST /v1/sql` takes an optional single-use ticket from `POST /v1/tickets`. The console uses it, because a browser could apply one write twice. Use it too if you call `/v1/sql` from a browser.
- `lockstep demo` without `--duration` keeps its cluster until Ctrl-C, also after its load has ended. `lockstep bench` checks views with column lists and quoted names.
- Time windows, top-k and MIN/MAX views, wide tables, tables without a primary key and mass deletes no longer keep uncounted memory on a worker's heap. A cluster whose workers exited on every start for that reason starts again; no upgrade step is needed. A time window over a keyed table without its key, or over a transaction above 8 MB, is now indexed row by row, which is slower.
- `AS OF` scans, cursors and exports index a table's later changes in slices, under `--memory-budget`, so they cannot exhaust a worker's heap.
- `TRUNCATE` and `DELETE` lift the spill limit: an emptied table returns its memory, and `state_bytes` leaves out the space of deleted rows.
- Admission counts the stored width of inserts into tables with a primary key. Near the spill limit, such a write (also an upsert) can be refused with `overloaded` although its encoding would fit.
- Long text that an expression computes and discards is freed after each 1,024 rows, and no longer suspends a view at the spill limit.
- After a restore, `AS OF` reads tables past timestamps of any size, and views that have had a runtime error since.
- Blocks, exports and scanning updates work while the timestamps catch up after an outage, and healthy workers are not reported as stragglers then.
- A worker that repeatedly cannot compute a view that its peer can is replaced by an idle one, and no longer keeps the cluster from growing.
- A rescaling continues when it loses one replica of a group, and for as long as it makes progress, instead of at most 5 minutes. One undersized new worker no longer prevents it, and can leave its group with one usable replica.
- A drain ends although a remaining worker of the group is undersized. If no remaining one can compute a view, the drain waits for a larger worker, and `cluster drain` says so. A shrink no longer suspends a view that one replica of the new group computes.
- Checkpoints continue during a rescaling. The stored topology has a new optional field for the checkpoint that the new layout began with.
- With `--replicas 1`, a cluster grows without a new worker that is too small for a view.
- After a restore, `AS OF` reads views with any number of changed rows, and `lockstep.missed_updates` from before one of its tables was dropped. Checkpoints hold that table's deleted rows for 65 to 95 s. Those of build 5d6bf181 do not, so a read from before a drop on that build is still refused.
- Tables keep nothing for each row on a worker's heap; their bitmaps, about a byte a row, count towards `--memory-budget` instead. The cache of spilled rows and the refinement of joins' indexes are bounded by the heap, so lookups can be slower with a small one.
- A backfill whose later rows cost more than its earlier ones no longer suspends its views. `REFRESH` the views that were suspended so.
- A backfill with numeric powers, roots or logarithms, regular expressions, computed `LIKE` patterns, `repeat`, `replace`, `translate` or padding starts with one row, so it no longer fails in its first step. It activates some timestamps after its `CREATE` even on a small table (semantics revision 3), and takes smaller steps in a table without a primary key.
- A cold JVM no longer suspends a view with numeric powers, roots or logarithms; such a view may delay a timestamp by up to 3 s more.
- Once a backfill has run for a minute, DDL that creates a materialized view waits for it before it commits, instead of restarting it.
- `AS OF` reads a table that has since been dropped, or dropped and created again, for users with `READ ON ALL TABLES`. It gets `0A000` if a parameter's inferred type is not that of the earlier column.
- In a block, the extended protocol describes a query with the tables of the block's snapshot, also if they have since been dropped or created again (R53).
- With `--replicas 1`, growth no longer suspends a view that only the new layout cannot compute; the cluster keeps its size until it can.
- A rescaling no longer suspends a view that exceeds the operator heap only with both layouts together. The new layout gives way instead.
- Workers that are added to a local cluster get the priority and compiler of the running ones. Past 16 nodes on a small machine, only the new ones got lower settings, and never caught up (H63).
- A rescaling waits until the log disks have room for a full checkpoint, and the status has `rescaling_missing_log_bytes` meanwhile. On half-full disks it used to stop all checkpoints.
- A worker's two layouts share its buffers for feed history, which could exhaust the heap in a rescaling under large transactions. Writes are refused sooner during a rescaling if the history's uploads fall behind.
- A group that lacks a replica takes an idle straggler, instead of waiting for the end of its quarantine.
- A backfill no longer stays at one row per step beside 12.5 to 25 ms of live work.
- A restarted worker keeps its checkpoint while it starts to load it.
- A view over an existing aggregate activates at the same timestamp on every replica (semantics revision 3). If its tables have more than 1,024 rows, that is a few timestamps after its `CREATE`.
- Dropping a table frees the exact sums of its overflowed cells. Those of tables that earlier builds dropped stay in the checkpoints.
- A lone `CREATE MATERIALIZED VIEW` that meets a limit in the course of its backfill leaves the cursors of the views with which it would share operators valid.
- The catch-up after an outage no longer suspends a time view that keeps up otherwise.
- Checkpoints store a long text that many rows repeat once for each block of rows, within the [limits](../docs/storage.md#checkpoints) of a block's dictionary. The format is unchanged.
- `lockstep bench` checks columns with `DEFAULT now()` correctly. It refuses a workload without a materialized view, or with a statement other than DDL, before it changes the cluster.

## Sequencers, log nodes and `lockstep cluster`

- A transaction that shared a timestamp with a block of DDL and writes could be applied in part. It no longer can; transactions that were split earlier cannot be repaired automatically.
- The leader discards DDL that has waited for 30 s. In a long catch-up it committed minutes after its client's timeout.
- The sequencers' files have format version 7; versions 4 to 6 open as they are.
- A local cluster that grows from 1 or 2 log nodes now raises its copies to 3 (`--min-log-copies`; `copy_count` in the status). One that grew earlier copies its blobs at the first start of this release; touch no log disk until `unverified_blob_count` is 0.
- A drained log node stays drained until it starts on an empty directory, and a drained worker until it has been stopped for 10 s. A dead log node can be drained, and stays in the status until then. A drain is refused unless 3 others are up.
- With log nodes in 3 or more zones, writes need two zones even when the third has been down for long. Drain the log nodes of a zone that is gone for good.
- A log node reads all its blobs after each start and counts them in `unverified_blob_count` until then, so a rolling restart takes longer. Blobs that fail with an I/O error are repaired. `cluster status` waits for new heartbeats, and shows no role-specific fields of a node that is down.
- `cluster start` fails if another process holds a stopped node's port, avoids the ports of the user's other clusters, and checks `--node-option`; `--node-option NAME=` removes one.
- Writes and DDL wait until the timestamps have caught up after an outage, where they got timestamps from the past and a retention on `DEFAULT now()` ended early. The catch-up is up to ten times as fast. A write that has waited 20 s for it gets `overloaded`. `--timestamp-interval` must be below 30 s.
- A long outage no longer shortens the time for which retries are recognized.
- Nodes refuse a connection to a node with another address than the one dialed, except for the addresses in `--join`.
- A replica group whose workers share a zone or machine takes an idle worker that shares less.
- A sequencer whose log belongs to another cluster or a discarded history is ignored and exits, and a log node on another cluster's directory no longer stops the sequencers. Sequencers whose addresses an earlier release overwrote with another cluster's need a backup.
- A restart of a majority of the sequencers, not only of all, now checks the other nodes' state and begins an epoch, so it needs 2 log nodes. A start that is refused for old directories no longer makes them outrank newer ones; after such a start of an earlier release, empty the old ones.
- The leadership moves to a sequencer that more nodes reach. A replaced sequencer exits even if it kept running, and `--replace` takes effect once for a data directory.
- DDL that creates or alters a relation gets `overloaded` while the last 10 minutes' catalog changes exceed 96 MiB, and all users together have at most 500,000 grants. If existing grants exhaust the workers' heap, start them with a larger one and `REVOKE`.
- Log nodes keep space for the checkpoint of recent input, so a bulk load gets `disk_full` sooner. A checkpoint that does not fit is abandoned and deleted, so `DROP TABLE` frees a full cluster.
- A node whose link to the leader is cut, in one direction or both, reaches it through another sequencer.
- Checkpoint format 4 stores a long value once for each table instead of for each row, and frees the space of dropped tables and of mass deletes. Format 3 is still read.
- Full log disks free themselves without a checkpoint: expired history, older checkpoints and the blobs of restarted workers are deleted, and files with little garbage are compacted. A worker that is paused meanwhile restores the checkpoint when it returns, for which the stored topology has a new optional field.
- A change of `history_retention` or a `DROP` takes effect while history that does not fit the log disks stops the workers.
- `cluster drain` ends if the worker dies meanwhile, and refuses the last responsive worker and a name that several nodes share.
- Log nodes have a new kind of file, `blobs-recent-N`, so that copies of 0.1.0's checkpoints and their plaintext passwords are erased too. Copies that an earlier build made after its upgrade are not; change those passwords.
- `cluster start` no longer remembers `--node-option discard-after`. A sequencer that cannot write shows `caught_up` false.
- `cluster drain` of a dead log node fails while no running log node has a blob that a restore needs, as after growth from one log node.
- `cluster drain` of a log node fails if the node goes silent meanwhile. Start the node, or drain it again if its disk is lost.

## Text input, tickets and connector positions

- Every `N'...'` constant gets `0A000` (this replaces the bullet on those that end in a space); remove the `N`. A stored view that contains one reports `0A000` until it is created again.
- Numbers, booleans, dates and intervals no longer accept non-ASCII white space around their text, in SQL, `COPY` or JSON. The upgrade rebuilds views that cast a text column to such a type; logged writes replay as before.
- `POST /v1/sql?ticket=...` answers `outcome_unknown` to any refusal before the ticket is checked. A feed that reconnects with an id that is not a cursor gets `view_dropped` if its view is gone.
- A sink's `lag_ms` is NULL until it has opened a new database. A Kafka source also verifies a transaction marker before its position.
- The error of a Kafka gap names each affected partition, and `ACCEPT GAP` passes only those losses; any other is a new gap (L27). A truncated partition continues at the end that the error names. A gap that an earlier release has saved is reported once more, with its partitions, and needs a second `ACCEPT GAP`.
