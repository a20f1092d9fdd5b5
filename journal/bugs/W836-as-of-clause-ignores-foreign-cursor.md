# W836: an `AS OF` clause and a copy ignored a `min_timestamp` of another history

**Found by** an independent model-run test of the clients.

**How it showed.** They returned this history's rows instead of `history_mismatch`.

**Cause.** Both replaced the session's options, and so lost the cursor. A strict query of the system catalogs had the same mistake.

**Fix.** They keep `min_timestamp`, and the check of [W835](W835-block-ignores-later-min-timestamp.md) covers a snapshot that was chosen for resolving names.

**Test.** `MinTimestampTest.refusesACursorOfAnotherHistory`.
