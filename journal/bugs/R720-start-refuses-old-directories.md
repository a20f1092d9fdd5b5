# R720: Nodes exit when the sequencers' directories are older than theirs, or theirs is foreign

**Found** before release 0.2.0, whose tests have it as an expected failure of R16. **Not fixed.**

**Cause.** Only the sequencers store the order of transactions, the producers' sequences and the catalog. If all their directories are old, the log nodes have the bytes of later transactions, but not whether or in which order they were committed.

So a start can only discard them, which `--discard-after` does on request. Doing so unasked would turn a wrong mount into a loss.

A node on another cluster's directory could start only by deleting it, and it may be that cluster's last copy. The other nodes start without that node.

**Tests.** The two expected failures of `ClusterRestartTest`.
