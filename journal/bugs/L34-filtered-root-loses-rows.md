# L34: a mirror lost rows that another root's row filter suppressed

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** One transaction attached the mirrored table to a published root with a row filter, inserted a row and detached the table. The row was missing.

**Cause.** The source learned of another root only from a streamed change.

**Fix.** Attaching and detaching rewrite the `pg_attribute` rows of all columns. Under `publish_via_partition_root`, the source takes a snapshot if those of the
first two columns of the table, or of its topmost ancestor, have both changed.

A second case leaves no visible row: the mirrored table is a partition all along, and its root is added to the publication with a filter and removed again between two reads
of the catalog. It was first thought to be undetectable. But the deleted row of `pg_publication_rel` [keeps its index entry](../deleted-catalog-rows.md), and the source takes a snapshot if
an ancestor has one. [L45](L45-membership-after-oid-wraparound.md) covers an entry that exists already before a snapshot, and [L42](L42-brief-filter-of-partition.md) the partition's own filter.

**Cost.** A statement that alters both of those columns, such as a `GRANT` on them, causes a snapshot under that option. A mirrored partition under that option costs one query, and five round trips
for each ancestor, in each verification.

**Tests.** In `TransientHierarchyTest`: `copiesARowThatTheFilterOfAFormerRootHasSuppressed`, `copiesARowThatTheFilterOfABrieflyPublishedRootHasSuppressed` and
`noticesEachBriefMembershipOfARootButNoOtherTables`.

**Superseded.** The source now [refuses a table that is a partition](../postgresql-source-signature.md), and no longer looks for deleted memberships.
