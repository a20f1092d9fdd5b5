# L591: a copy at an inherited `AS OF` does not guard a table that was renamed and rewritten

**Found by** an independent model-run test of the fixes of transactions.

**How it showed.** The block copied through a view and deleted the table's rows. A row that was newer than the timestamp was in neither table.

**Cause.** Under `AS OF`, the fix of L409 recognized a successor only by its name.

**Fix.** It also compares the ids that the tables had before their first rewrite. A rewrite by release 0.2.0 has not recorded that id.

**Tests.** `AsOfCopyTest.guardsASourceThatWasRenamedAndRewritten`.
