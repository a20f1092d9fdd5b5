# H24: with 3 sequencers, one restart during another's outage stops commits

**Found by** an independent model-run test of the documented limits. **Not fixed.**

**Symptom.** One sequencer is paused and another restarts. Two of three are up, and nothing commits until the third returns or is replaced.

**Cause.** The restart gate needs answers from both other members.

**Why it stays.** Let A restart, B be unreachable and C be running. In one run, A's disk is current. In another, C was cut off while A and B
acknowledged one more transaction, and A's disk was then restored from a snapshot taken just before. A and C hold the same bytes and get the same
messages in both runs, and continuing in the second loses that transaction. So the two alone cannot continue safely.

| Option | Result |
|---|---|
| Log nodes witness each sequencer's generation | Does not detect a snapshot that was taken during the last generation, as in the second run. |
| Log nodes witness each term, and a leader that kept running continues | Safe, but helps only if C leads. Every election would then need 2 log nodes. |
| Log nodes witness each commit | Safe, and in effect a group of more members: one more quorum write before each acknowledgment. |
| Compare with the log nodes' newest blob, as an epoch does | DDL writes no blob, and blobs are normally ahead of a log that has stalled, so it errs both ways. |
| A leader continues if it heard from A shortly before A's restart | Rests on clocks, and a restart takes longer than an election. |

A second model checked this argument against `RestartGate`, by reading, and it holds. It also covers a C that leads: in the second run A and B elect
a leader of a higher term, of which C hears nothing. A mark of a clean shutdown does not help, since a snapshot copies it. The witness rows are weaker than stated:
a log node's disk may be old too, so a witnessed term would need quorums that overlap in two nodes, across changes of the log membership. None of these was built.

**Failed attempt.** With a gate that accepts one answer of two, this bug's test passes. `SequencerFailureTest.keepsAnEntryWhoseSecondCopyIsRolledBack`, which is the second run, then loses its acknowledged entry: A and C form a history
without it, and the client halts on meeting that. The attempt is undone.

Five sequencers tolerate the case, and the deployment guide recommends them.

**Test.** `SequencerFailureTest.commitsAfterARestartDuringAnotherMembersOutage` is expected to fail.
