# The PostgreSQL source compares one signature

**Problem.** The source had grown from 2,500 to 4,800 lines. Most of the growth proved that an exotic statement needed no snapshot: it counted
[dead index entries](deleted-catalog-rows.md) by parsing `EXPLAIN ANALYZE`, counted rows by `xmin`, and tracked every name in a `reg*` value. The proofs had their own bugs (W93, L45, H69, R37, R55,
R113, R114, R119), and each question took five round trips.

**Decision.** Admit only what visible catalog rows can vouch for. A table's signature is a set of OIDs, file numbers and `xmin`s, which also change when a statement is reverted.
`SignatureVerifier` compares it, and a difference causes a snapshot unless one of a few rules shows it to be harmless. Two things have no such row, and are refused:

- **A table that is a partition.** A membership that came and went can filter it, and leaves only a dead row.
- **`reg*` and `aclitem` values.** Their text depends on any object of the database, and on the search path.

The three `ObjectName*` classes, `NestedText`, `CatalogIndexes`, `PartitionScanner`, `RewriteVerifier` and `StreamedWrites` are gone. A verification no longer waits for more of the stream, which
is what allowed [one read of the catalog to cover a backlog](distant-postgresql-source.md). The saved hashes keep their formats, so an admitted source needs no snapshot at the upgrade.
A refused one hides its tables, drops its logical slot and names the remedy.

| Option, by reasoning | Verdict |
|---|---|
| Admit only `FOR TABLE` | Rejected. `FOR ALL TABLES` is what most guides teach. Its only extra risk is `SET UNLOGGED`, which always gives a new file and replaces the TOAST table. |
| Refuse composite types and nested enums | Rejected. They were already covered by catalog rows alone, and a domain over an enum is ordinary. |
| A snapshot after any new version of a copied column | Rejected. `SET DEFAULT` or a wider `varchar` would hide 40 million accounts for 250 s. Each harmful change needs a second trace: a new file for `USING`, another column for a swap of names, all columns for a brief attachment. |
| Define the mirror as `ONLY` the table, and ignore brief `INHERITS` children | Rejected, although it would delete the withholding in `TransactionMerger`. It would make the wrong total of [W43](bugs/W43-inherits-child-came-and-went.md) right by definition. |
| Tell `TRUNCATE` from `SET UNLOGGED` by the distance between the file numbers of table and index | Rejected. A rewrite spends two OIDs on row types in between, but nothing promises that. It is the kind of guess that this change deletes. |
| Keep a retyped column a gap | Rejected. Nothing is lost, so a snapshot follows by itself if the new type fits. `varchar` to `text` no longer needs an operator. |

**Cost.** These now cause a snapshot: `VACUUM FULL` of a partition, dropping an empty one, writing a partition in the transaction that adds it, and `TRUNCATE` or `VACUUM FULL` of a table that has no
TOAST table and that the publication does not name. [R74](bugs/R74-backlog-applied-as-one-transaction.md) is back. Their tests still compare the rows, but no longer require the same slot, or use `FOR TABLE`.

**A wrong guess.** `checkPublishedRoots`, which watched for a partition's changes under another root, seemed necessary for partitioned tables. Its tests pass without it, since the versions of the first two columns show every attachment.
