# W1022: after DDL in a block, feeds and catalog queries ignored `min_timestamp`

**Found by** an independent model-run test of the clients. It was a rest of W955, and 0.2.0 has it too.

**How it showed.** `SUBSCRIBE` returned rows although `min_timestamp` was a cursor of another history.

**Cause.** The check was a part of fetching a fresh catalog, which a block with its own catalog skipped.

**Fix.** Every read without a snapshot makes that call first.

**Test.** `MinTimestampTest.refusesACursorOfAnotherHistory`.
