# H59: a rescaling keeps the memory of other shards' texts

**Found by** an independent model-run test of the operator's tools.

**How it shows.** At the spill limit, growth from 2 to 6 workers leaves about 150 MB on each, and writes stay refused; a restart brings each to 49 MB. After a change from 1 to 12
threads, growth from 2 to 4 workers turns 109 MB into 1,320 MB on each. Build 5d6bf181 has this too.

**Cause.** `RowLoader` interns other shards' values before it drops their rows, and the holes that remain in the slabs count as state.

**Not fixed.** A fix was drafted, but there was no time to check it, so it is not included.

**Test.** None.
