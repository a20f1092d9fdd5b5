# L420: A cluster deletes cold objects that a snapshot of its disks needs

**Found by** a model-run review, as R350, and shown by an independent model-run test of standbys.

**How it shows.** The original dropped a table before the first start of a snapshot of its disks. The copy started without a word, and could not read that table.

**Cause.** An object was deleted as soon as no lease reached it, and only a copy that has started can claim objects.

**Fix.** An object outlasts its leases by `--cold-storage-deletion-delay`, by default a day of uptime. Each log node counts from when it first saw the object unused, so a restart only lengthens the delay. After each start of the sequencers, the log nodes compare the leases
with the store, and report `cold_missing_blob_count`.

**What no fix can reach:** taking a snapshot of a disk sends the cluster no message, so a run with a snapshot and a run without one are the same to it. Whenever it deletes an object in the one, it does in the other. Only a cluster that never deletes protects
snapshots of any age, which a very long delay selects. **Cost:** a day of deleted data in the store, and one reading of all manifests by each log node after a start.

**Tests.** `ColdCopyTest`.
