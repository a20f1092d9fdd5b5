# L34: a mirror lost rows that another root's row filter suppressed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** One transaction attached the mirrored table to a published root with a row filter, inserted a row and detached the table. The row was missing.

**Cause.** The source learned of another root only from a streamed change.

**Fix.** Attaching and detaching rewrite the `pg_attribute` rows of all columns. Under `publish_via_partition_root`, the source takes a snapshot if those of the
first two columns of the table, or of its topmost ancestor, have both changed.

One case is open: the mirrored table is a partition all along, and its root is added to the publication with a filter and removed again between two reads
of the catalog. That leaves no row in the catalog and nothing in the stream. Only refusing all mirrored partitions under that option would close it.

**Cost.** A statement that alters both of those columns, such as a `GRANT` on them, causes a snapshot under that option.

**Test.** `TransientHierarchyTest.copiesARowThatTheFilterOfAFormerRootHasSuppressed`; `copiesARowThatTheFilterOfABrieflyPublishedRootHasSuppressed` shows the open case.
