# W66: a revived row got the TOAST value of a deleted row

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** One upstream transaction deleted row 2, moved an expired row to that key, and renewed it. The mirror kept the deleted row's body.

**Cause.** An update reads its missing values from the saved row of its key. That was the other row, whose deletion was not saved yet.

**Fix.** `RecentRows` notes the keys to which an expired row has moved, and an update that needs the values of such a row causes a snapshot, as for any expired row. Saving before each read would also be
right, but would write harmless transactions in parts, with the tables unavailable.

**Test.** `MovedExpiredRowTest`.
