# W54: `AS OF` between two timestamps mixed two times

**Found by** a lead of an independent model-run check of client histories, and reproduced in the review of the [documented limits](../documented-limits.md).

**How it showed.** `AS OF` a number that is no timestamp, a view with `WHERE expiry <= now()` counted 251 rows, and its own query counted 252. By the same cause a table had rows that were
past their retention by the query's `now()`. The difference is the time since the last timestamp, so up to the length of an outage.

**Cause.** The workers answer with the state of the last timestamp at or before the number, and the gateway bound `now()` to the number itself.

**Fix.** A query that has both `AS OF` and `now()` looks up that timestamp, in the list with which the gateway checks cursors or else in the feed history. Refusing such numbers would have
broken reads as of a wall-clock time. Moving the whole read to the earlier timestamp would have changed the timestamp of its reply, and cost every `AS OF` read the lookup.

**Cost.** One read of the history on a gateway that has not seen that time. `SELECT now() AS OF t` is refused beyond the history, as a read of a relation is.

**Test.** `AsOfBetweenTimestampsTest`.
