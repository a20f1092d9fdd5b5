# L35: a new retention lost a mirror's row whose update was in flight

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** An upstream update made an old row with a TOAST value current. A first retention was set between its decoding and its commit. The row expired, and the update missed it.

**Cause.** The source chose a partial update by the catalog at the time of decoding.

**Fix.** Once a source has used a partial update, its segments commit only while that table has no retention. The next attempt decodes the update again.
A snapshot for each first retention would also do, but makes the tables unavailable.

**Cost.** Such a source reconnects once when the retention is set.

**Test.** `NewRetentionTest`.
