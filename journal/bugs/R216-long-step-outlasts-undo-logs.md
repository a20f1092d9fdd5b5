# R216: a pool's long step outlasted the timestamp of a strict read

**Found by** reading the code before release 0.2.0. The simulation then showed it with one step of 80 s.

**Cause.** A strict read waits for a timestamp that its pools have computed. The default pool had computed that one at once, and dropped it from its undo logs after 65 s.

**Fix.** The gateway holds the read's timestamp while it waits, as for a read-only block. The lease lasts at least 20 s longer, in which the read takes its own.

**Cost.** A read that waits for over 65 s makes the other pools keep their undo logs for that long.

**Test.** `SlowPoolTest.readsATableAtTheTimestampOfAVeryLongStep`.
