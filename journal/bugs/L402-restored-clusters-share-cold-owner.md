# L402: Restored and promoted clusters delete each other's cold objects

**Found by** an independent model-run test of standbys.

**How it shows.** An idle restore drill with production's `--cold-storage` deleted every object that production, itself once restored, had offloaded. 20,000 rows were gone.

**Cause.** The owner id was `Hashing.combine(incarnationId, epochId)`, which is 0 when the two are equal, as after every promotion, restore or copy. A standby also kept its id across restarts, so a clone of one shared it.

**Fix.** The sequencers store the owner: the random id of their last start, also in a standby. An import does not inherit it, and a log node refuses 0. Objects of owner 0 stay readable, and only a purge marker deletes them.
The sequencers also store the location's first claim, which each log node kept for itself, so a new node took an empty mount point for the location (L543).

Hashing the two ids in turn was rejected, since it leaves a standby and its clone one owner. **Cost:** Raft file format 9.

**Tests.** `IncarnationTest.ownsColdObjectsUnderNewIdAfterEachStartOrRestore` and `ArchiveBindingTest.keepsNewLogNodeFromUsingEmptyMountPointAsColdStorage`.

The reproduction of L543 waited for each log node's own file with its first claim, which no longer exists. It holds with a wait of 15 s in its place, and its checks unchanged.

A local cluster also stores a relative `cold-storage` as an absolute path, since a later start may have another working directory. `ColdStorageIT` checks that.
