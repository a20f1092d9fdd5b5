# H52: a group stays with one replica beside an idle, quarantined worker

**Found by** an independent model-run test of the workers, as a lead from one run: a drain ended with a single replica, while an idle worker was `straggling`.

**Cause.** A straggler got no shards for 10 minutes under any circumstances. If the group then lost a replica, or a drain shrank the cluster onto the one eligible worker, a further failure meant a rollback.

**Fix.** `GroupRepair` gives an idle straggler to a group that has fewer live workers than `--replicas`, if no other worker is idle. Its quarantine ends once it keeps up; until then any eligible worker replaces it.

**Cost.** A worker that is still slow restores a checkpoint for nothing, and its neighbors retain messages for it, as for a straggler that has no successor.

**Test.** `QuarantinedWorkerTest`, after a kill and after a drain. The lead itself had no script, and was not repeated with separate processes.
