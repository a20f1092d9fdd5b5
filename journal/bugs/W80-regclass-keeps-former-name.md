# W80: a mirrored `regclass` value keeps a renamed table's former name

**Found by** an independent model-run test of the clients and connectors.

**How it shows.** A `regclass` column is mirrored as `text`, and the table that a value names is renamed. The mirror keeps the former name in rows that are not written again. By reading, the other `reg*` types and `aclitem` behave alike.

**Cause.** PostgreSQL stores an OID and sends its current name. A rename changes no row, and the source tracks only the names of enum labels.

**Failed attempt.** For a table with a `regclass` column, the names of all permanent relations counted as enum labels. The rename then caused a snapshot, but so did dropping a table that no value named. The same check
rejects a finished snapshot, so by reading, a source would never become available if its upstream drops tables more often than a snapshot takes. That is worse than the stale name, and the attempt is undone.

**Fix.** `ObjectNameVerifier` tracks only the names that occur in copied values, which `ObjectNameParser` finds at any depth. Each is a position that is saved with its first row, and then holds a hash of the
objects with that name. A name without an object, or with another one, causes a snapshot. Refusing these types would stop existing sources, and the docs promise any type as `text`.

| Case | Evidence |
|---|---|
| A name moves to another object before the source first resolves it, or two names are swapped and swapped back | The object's catalog row is newer than the slot's `catalog_xmin`, and the name has a second [index entry](../deleted-catalog-rows.md). For a table, the row of its row type counts, which `TRUNCATE` does not write. |
| The same for a role, whose `xmin` only a superuser can read; an overload or a shadowing object that came and went | The index entry alone |
| A rename between the snapshot's slot and its `COPY`, which prints current names | The hash is computed under the snapshot, and compared after it. |

**Cost.** A source with such a column takes one snapshot at the upgrade, and runs up to three more queries for each type in each verification, and an index scan for each role that was written. A name is forgotten only at a snapshot, so
dropping an object whose rows were deleted causes one too. [The docs](../../docs/postgresql-source.md#object-names) list when the tables stay unavailable.

**Limit, by reading.** A rename that is reversed before the next verification, with no write of that name meanwhile, causes no snapshot. If a segment ends between the two renames, its timestamp shows the name from before and after them.

**Tests.** `ObjectNameTest`. `takesNoSnapshotAfterAnUnreferencedTableIsDropped` failed with the first attempt.

**Check of the latest fix.** An independent model-run test on real processes found no wrong value with nine `reg*` types and `aclitem`, also after an upgrade, but found two regressions in availability: R113 and R114.

**Superseded.** The source now [refuses such columns](../postgresql-source-signature.md), and this code and its tests are deleted.
