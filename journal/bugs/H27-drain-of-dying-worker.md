# H27: `cluster drain` never returned if the worker died meanwhile

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The cluster finished without the worker, and the command polled for ever.

**Cause.** It tested the node's state from before the drain.

**Fix.** Each poll fetches the state. A sibling: the drain of the last worker could never end and cannot be undone, so it is refused.

**Tests.** `LocalClusterIT.drainsAWorkerThatHasDiedSinceItWasFoundButNotTheLastOne`.
