# Finding catalog rows that came and went

This design has been [replaced by one signature](postgresql-source-signature.md).

**Problem.** Several upstream changes leave no visible row and nothing in the stream: a brief membership in a publication ([L34](bugs/L34-filtered-root-loses-rows.md)), a brief `INHERITS` child
([R74](bugs/R74-backlog-applied-as-one-transaction.md)), and `SET UNLOGGED` followed by `SET LOGGED` ([R37](bugs/R37-reload-repeats-snapshots.md)). The source either missed them, or treated
harmless statements like them.

**Decision.** Each of them inserts and deletes a catalog row. A logical slot needs that row to decode, so its `catalog_xmin` keeps the row and its index entries until the source has
confirmed a later position. `EXPLAIN ANALYZE` of a bitmap index scan counts entries without checking their visibility, and needs no privilege. `CatalogIndexes` does that.
The tests run on PostgreSQL 15 and 18, two of them with a `VACUUM` of the catalog table in between.

| Option, by reasoning | Verdict |
|---|---|
| `pg_stat_get_tuples_deleted` of the catalog table | It is flushed late, lost in a crash, absent on a standby, and not specific to one table. |
| `pg_stat_get_xact_tuples_returned` of the index | It needs `track_counts`. |
| `pageinspect` | It needs an extension and a superuser. |

**Cost.** Five round trips for each question. An entry may outlast its need, and an aborted statement leaves one too; both errors lead to a snapshot or a merge, never to a missed change.
The source parses the text of a plan, and fails with that plan if it has no bitmap index scan.

**Review of `mayHaveBeenFiltered`.** A model-run test on real processes and PostgreSQL 15 combined 12 publications of a three-level partition tree with a brief filter on each level, where PostgreSQL allows one. No mirror differed from its upstream.
