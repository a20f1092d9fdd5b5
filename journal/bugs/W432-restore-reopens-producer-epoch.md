# W432: A fenced producer's transaction applies after `--discard-after`, or a restore from hard links

**Found by** an independent model-run test of durability.

**How it shows.** A transaction that had got `producer_fenced` was applied after either procedure, because no incarnation began.

**Cause.** `--discard-after` began one only if a node still reported newer state, which the documented stop of all nodes erases. A hard link keeps the inode and creation time by which `directory.identity` recognizes itself.

**Fix.** The option begins an incarnation whenever it names the log's end. A start empties the identity file that it replaces, and with it every hard link.

The directory's own inode was rejected, since a restore may reuse it and not every file system has creation times. No state in a directory can show that it was moved away and back while a copy ran; the manual lists that.

**Tests.** `RestoredDisksTest.beginsAnIncarnationOnRequestAlthoughNoNodeHasNewerState` and `DirectoryIdentityTest.detectsARestoreFromHardLinks`.
