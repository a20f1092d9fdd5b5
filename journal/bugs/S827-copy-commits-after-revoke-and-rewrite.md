# S827: a copy committed after `REVOKE READ` of a source that was also rewritten or dropped

**Found by** an independent model-run test of the clients.

**How it showed.** A block copied a table. It committed after the table's rewrite and the revocation had returned.

**Cause.** The commit skipped each grant whose relation id was gone, which suits only a written table.

**Fix.** It checks the grants of a copy's sources as an open cursor does: on the rewritten table, or for a dropped one by the user's count of revocations.

**Cost.** If a source is dropped, any revocation of the user's grants fails the copy.

**Test.** `BindingConflictTest.checksTheGrantOnACopiedTableThatIsGone`.
