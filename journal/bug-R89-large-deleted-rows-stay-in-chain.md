# R89: a few large deleted rows stay in their table's checkpoint chain

**Found by** an independent model-run test of storage, as a lead from reading. It is what remains of [R77](bug-R77-chain-keeps-deleted-rows.md), and is open.

**How it shows.** A table has 100 rows of 200 KB and 9,900 small ones. After the large ones are deleted, its checkpoint still has 20 MB.

**Cause.** The estimate of a chain's live bytes takes all rows to be of equal size.

**Why it is open.** An exact figure needs the sizes of the values that each table refers to. Tables hold only handles into a pool that they share, so every write would have to count them. That was not attempted.

**Test.** `ChainGarbageTest.releasesThePartsOfAFewLargeRowsAmongManySmallOnes`, which is expected to fail.
