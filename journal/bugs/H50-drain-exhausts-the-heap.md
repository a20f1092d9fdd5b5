# H50: a drain under large updates ends a worker with OutOfMemoryError

**Found by** an independent model-run test of the workers. With a 400 MB heap and a view whose delta took 94% of `max_operator_heap` in the new layout, a worker that was to remain exited within a minute of the drain.

**Cause.** Each replica had the worker's whole buffer for feed history. A heap dump at the failure had 346 MB live: 100 MB of unsaved history in each of the two replicas, 71 MB of deltas and 48 MB of
pieces being uploaded. The cache of recent history and the retained exchange messages were doubled in the same way, but held nothing more in that dump.

**Fix.** While a worker runs two layouts, the serving replica has half of the history's buffer and the other a quarter. The shares add up to less than one because each replica exceeds its own by a timestamp,
and has its own uploads. A pending replica also has a quarter of the buffer for exchange messages, beyond which it waits. The serving one keeps all of that, since it might otherwise discard messages that a recovering replica needs.

**Cost.** During a rescaling, input is refused at half the usual backlog of history, second replicas upload duplicates sooner, and more history is read from the log nodes.

**Test.** `SharedHistoryBufferTest`: 61 MB of unsaved history with a 32 MB buffer before the fix.
