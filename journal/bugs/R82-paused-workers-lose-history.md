# R82: retained feed history was deleted when workers were paused on full log disks

**Found by** an independent model-run test of storage. It is a regression of [H35](H35-feed-history-fills-log-disks.md)'s fix.

**How it showed.** After both workers were paused for 13 s, a feed from a valid cursor delivered no row and no error, until the disks had space and all workers rolled back.

**Cause.** `GarbageSearch` did not ask workers that counted as dead, and released their blobs as orphans. A paused worker stays in the layout, and continued with references to them.

**Fix.** The search asks every worker of the layouts, and only one that counts as dead may fail to reply. If a whole serving group is silent, no blob counts as an orphan.
Otherwise the coordinator first commits the eviction of the silent workers to the topology, and then releases the orphans. An evicted replica restores the checkpoint and computes its history again, as after a
restart. Keeping the blobs of every silent worker would have let one dead worker hold the disks full.

**Format.** The stored topology has a new optional field.

**Cost.** A worker that returns from such a pause replays from the checkpoint. A search takes up to 5 s longer while a worker is dead.

**Test.** `FullLogDisksTest.keepsTheHistoryOfWorkersThatArePaused`.
