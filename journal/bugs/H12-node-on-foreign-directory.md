# H12: one node on another cluster's directory stopped the cluster

**Found by** independent model-run tests of the operator's tools and of the manual.

**Symptom.** A sequencer on a foreign directory overwrote the rosters of the others for good. A log node on one made the sequencers exit
with advice to discard transactions.

**Cause.** Any roster of the same size was merged, and a log node's newest blob was compared without its cluster's identity.

**Fix.** Sequencers ignore a peer of another history (L17). One whose stored roster has none of its configured addresses exits before it
answers, since an empty peer cannot tell whose roster is right. Each node's probe names its cluster, so a foreign report is ignored and that
log node exits. A log node joins only after it has loaded its files; before, it could be admitted without a report.

Rosters that an earlier release has already overwritten are not repaired: nothing on those disks says which addresses were right.

**Cost.** A log node is `down` while it loads its files.

**Tests.** `MixedHistoriesTest.haltsASequencerOnTheDirectoryOfAClusterWithOtherAddresses`,
`haltsASequencerOnTheDirectoryOfAClusterWithTheSameAddresses` and `haltsOnlyTheLogNodeThatIsOnAnotherClustersDirectory`.
