# L29: `cluster drain` succeeded for log nodes that held the only copies

**Found by** an independent model-run test of the fix of H20. Three log nodes were drained together and paused meanwhile. After 30 s all three commands reported success, and the workers could not restore.

**Cause.** A silent draining node departs, and counts as drained once the others have verified their own blobs. That is meant for a disk that the operator gives up, but these drains began on healthy nodes.

**Fix.** A drain that began on a live node fails if the node is silent when it would end, and leaves it in the cluster. Only a drain that finds the node dead gives up its disk.

**Test.** `InterruptedDrainIT`.
