# R541: `demote` fails if a log node closes the archive first

**Found by** an independent model-run test of standbys and archives, in 6 of about 20 demotions, and by `StandbyIT` on a busy machine.

**How it shows.** `demote` exited with "belongs to another history of this cluster", although the archive was complete.

**Cause.** The command and the elected log node both append the last records. If the log node wrote the closing segment after the command had read the archive's end, the command took it for another history's. 

**Fix.** A refusal is ignored once the archive ends at the cluster's last timestamp. The follower that `demote` then creates still compares the histories.

**Tests.** `StandbyIT`, which meets the race only sometimes.
