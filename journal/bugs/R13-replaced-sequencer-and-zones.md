# R13: a replaced sequencer did not exit, and both replicas stayed in one zone

**Found by** an independent model-run test of network faults.

**Symptom.** A replaced sequencer that had kept running stayed `up`. A temporary replacement took the position again when it booted. After a
zone was cut off, a group never used it again.

**Cause.** Messages of a replaced process were dropped without a reply, `--replace` applied at every start, and a group got a successor only
when it lacked a replica.

**Fix.** Such a message is answered with the roster, on which the sender halts. A directory records whom it has replaced, and does not
replace that address again. A full group takes an idle worker, other than a spare, if that widens its spread, and keeps the best-spread
replicas once it has caught up.

**Cost.** The return of a zone causes a restore for each group that lacked it.

**Tests.** `SequencerFailureTest.haltsAReplacedMemberThatHasKeptRunning` and `replacesAMemberOnlyOnceFromOneDirectory`;
`WorkerReturnTest.spreadsAGroupOverZonesAgain`.
