# W81: a mirror kept another column's values after a reverted swap

**Found by** an independent model-run test of the connectors.

**How it showed.** Renames gave a copied column's name to an omitted column, a row was written, and the renames were reverted before the source read the catalog. The mirror had the omitted column's value.

**Cause.** The stream describes columns by name only. The source compared the order of the names that both descriptions have, which such a swap keeps.

**Fix.** A swap writes the `pg_attribute` rows of both columns, and leaves a second [index entry](../deleted-catalog-rows.md) for the copied name. The source takes a snapshot if it finds both since its slot's `catalog_xmin` and its last snapshot,
unless no column was dropped and the streamed names are a prefix of the current ones. Comparing plain indexes would miss a swap with a column that was then dropped, and cause a snapshot whenever an omitted column is dropped.

**Cost.** Three queries after each description of a table in the stream. A harmless change of a copied column may cause a snapshot if another column is renamed or dropped at about the same time, or, under a column list, added or altered.

**Tests.** `RevertedSchemaChangeTest`.

**Check of the latest fix.** An independent model-run test on real processes found no new snapshot or gap when other columns were added, dropped, renamed or retyped, or a copied one was widened, between writes, also after an upgrade.

**Since simplified.** A change of a copied column together with one of an omitted column [causes a snapshot](../postgresql-source-signature.md); no index is scanned.
