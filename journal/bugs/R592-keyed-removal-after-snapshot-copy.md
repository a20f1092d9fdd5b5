# R592: after a copy at a named snapshot, every removal by primary key conflicts

**Found by** an independent model-run test of the fixes of transactions. The fix of L409 caused it.

**How it showed.** A block inherited `AS OF`, copied a row and deleted it by its key. Every attempt got `40001`, although nothing had changed.

**Cause.** The guard looks the keys up at the snapshot. Stored rows have no such lookup, and a failed read counts as a difference. The first fix knew that, and wrongly took it for
rare.

**Fix.** `KeyFilter` turns the keys into a filter, and selects the exact ones from its result. A `bpchar` parameter for a `varchar` key still conflicts there.

**Tests.** `AsOfCopyTest.comparesOnlyTheKeysThatARemovalNames`.
