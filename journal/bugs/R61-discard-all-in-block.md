# R61: `DISCARD ALL` was accepted inside a block

**Found by** an independent model-run test of the protocol fixes, as a lead.

**How it showed.** It dropped statements and cursors for good, while a rollback restored the settings. 5d6bf181 accepted it too.

**Cause.** Nothing checked the transaction status.

**Fix.** It gets `25001` after `BEGIN`, as in PostgreSQL. It is still accepted among other statements of a script or pipeline without `BEGIN`.

**Test.** `DiscardAllTest`.
