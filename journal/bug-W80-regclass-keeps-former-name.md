# W80: a mirrored `regclass` value keeps a renamed table's former name

**Found by** an independent model-run test of the clients and connectors.

**How it shows.** A `regclass` column is mirrored as `text`, and the table that a value names is renamed. The mirror keeps the former name in rows that are not written again. By reading, the other `reg*` types and `aclitem` behave alike.

**Cause.** PostgreSQL stores an OID and sends its current name. A rename changes no row, and the source tracks only the names of enum labels.

**Failed attempt.** For a table with a `regclass` column, the names of all permanent relations counted as enum labels. The rename then caused a snapshot, but so did dropping a table that no value named. The same check
rejects a finished snapshot, so by reading, a source would never become available if its upstream drops tables more often than a snapshot takes. That is worse than the stale name, and the attempt is undone.

**Not fixed.** A fix must track only the names that occur in the values, also inside arrays and composite types, which needs saved state for each name. Refusing these types would stop existing sources, and the docs promise any type as `text`.

**Tests.** In `ObjectNameTest`, `copiesTheNewNameOfAReferencedTable` is the expected failure. `takesNoSnapshotAfterAnUnreferencedTableIsDropped` failed with the attempt.
