# R77: the checkpointed rows of a dropped or emptied table stayed on the log disks

**Found by** a model, whose test for [H35](H35-feed-history-fills-log-disks.md) truncated a table of 120 long texts and saw no space freed.

**Cause.** A chain was written again only once its increments outweighed its full checkpoint, or were very many. A drop writes nothing and a delete only keys. Tables count as small by
their words, without their texts, so the chain that small tables share could hold gigabytes of a dropped table for weeks. `DROP TABLE` is the documented remedy for full disks.

**Fix.** The manifest estimates each table's live bytes: what was written for it, reduced in proportion when its row count falls. A chain with over 1 MB of garbage, and more garbage than
live bytes, is written again. An attempt that follows an abandoned one extends all chains, because a rewrite may be what did not fit; that was also a way for H35 to last.

**Format.** A field of manifest version 4. The shared chain of version 3 is written again once, if it exceeds 1 MB.

**Cost.** A rewrite of at most half of a chain after a mass delete. The estimate takes rows to be of equal size, and does not notice an `UPDATE` that shortens texts; those chains end by the earlier rules.

**Test.** `ChainGarbageTest`.
