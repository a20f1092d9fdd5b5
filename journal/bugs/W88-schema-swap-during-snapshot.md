# W88: a snapshot copied the table of another schema

**Found by** an independent model-run test of the connectors, which also wrote the test.

**How it showed.** Two schemas were swapped by renames during a snapshot, and swapped back. The mirror kept the rows of the other schema's table.

**Cause.** As in [W87](W87-attachment-during-snapshot.md), `COPY` resolves the name in the current catalog. Renaming a schema takes no lock on its tables, so the name can be right both before and after.

**Fix.** `COPY` keeps a lock on the table that it has read. If the schema's name has a second [index entry](../deleted-catalog-rows.md), and the snapshot has locked another table of the same name, it starts again.

**Cost.** One index scan for each table in a snapshot.

**Test.** `SwappedSchemaTest`.

The finder's script for real processes waits for a second table's `COPY`, which no longer starts: the snapshot now stops after the first table, which the other schema lacks. With that table added to the other schema,
the script shows the bug on build 5d6bf181 and passes with the fix.

**Check of the latest fix.** An independent model-run test on real processes found no needless snapshot or refusal in ordinary snapshots with column privileges only, also of partitioned tables and on a standby; it did not repeat the race.
