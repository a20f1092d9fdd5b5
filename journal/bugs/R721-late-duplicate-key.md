# R721: a large transaction's duplicate key is reported by `COMMIT` (open)

**Found by** an independent model-run review of the promises.

**How it shows.** In a SQL transaction above 1/32 of the gateway's heap, the statement that inserts a duplicate key succeeds. `COMMIT` gets `23505`, and nothing is applied.

**Not fixed, and not tried.** A reading of the code found no small, safe fix.

**Test.** `LateDuplicateKeyTest.reportsADuplicateKeyAtItsStatement`, an expected failure.
