# L25: a local cluster remembered `discard-after`

**Found by** an independent model-run test of the operator's tools, from reading.

**Symptom.** After one start with `--node-option discard-after=T`, the same old sequencer directories would discard everything after T
again, without a refusal.

**Cause.** Every node option was passed to every later start.

**Fix.** Each start drops that option unless it is given again.

**Tests.** `LocalClusterTest.passesDiscardAfterToOneStartOnly`.
