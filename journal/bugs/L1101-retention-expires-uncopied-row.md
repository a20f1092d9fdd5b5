# L1101: a retention that followed a copy expired a row that the copy lacked

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** A transaction archived a table and set its `retention`. An old row that another session inserted in between was in neither table.

**Cause.** Of the DDL, only drops and renames counted as destroying a copied table's rows.

**Fix.** So does a retention that is new, shorter, or of another column or zone. Comparing only the rows that it expires was rejected: that needs a scan during the pause of all input.

**Cost.** Such a transaction gets `40001` after any write to the table. Committing the copy first, or giving it an `AS OF`, avoids that.

**Test.** `CopyConflictTest.expiresNoRowThatTheCopyLacks`.
