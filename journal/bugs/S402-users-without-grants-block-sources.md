# S402: Two users without grants stop every new source

**Found by** a model-run review, as R150, and shown by an independent model-run audit.

**How it shows.** After two users had opened epochs for 200,000 ids, a new source failed with `limit_exceeded`.

**Cause.** The ids of connectors counted against the cluster's limit without a reserve.

**Fix.** They are exempt from it, and keep their own limit of 100,000. The leader turns that on by a command once the table is full, so that the refusals in an older log replay as refusals.

**Tests.** `ProducerTableTest`, in its test of the users' reserve.
