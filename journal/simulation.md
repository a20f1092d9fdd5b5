# The simulation: what it found

## Design

The oracle reads the order of transactions from the sequencers, as an ordinary client on a machine without faults, and evaluates
each view in plain Java. Checking against the log and not against acknowledgments means that a transaction with an unknown
outcome needs no special case. Bugs are planted by wrapping a process's network or disk, so the product has no switches.

A second workload leaves out the workers and gateways. It runs about three times as many seeds a second, with more snapshots and
more garbage collection in each.

## Random faults were too weak for the restart gate

With the gate removed, only 7 of 400 seeds failed: the loss needs an entry on a bare majority, a lost disk on one holder and a
failover, all within a few hundred milliseconds. One composite fault that arranges those three steps raised that to 27 of 200.

## Bugs found

| Bug | Effect | Seeds |
|---|---|---|
| A merged feed cached the empty encoding of an interval whose rows cancelled, and sent it again for the next interval. | Wrong answer | 1 in 1,500 |
| Exchange messages named no destination group. A worker that had moved to another group counted messages for its old one, finished a round early and dropped parcels. The replicas' checksums differed only some timestamps after publication. | Wrong answer | 2 in 10,000, both with 18 groups |
| A relay counted output from the children of its worker's former group. One delta was duplicated and another lost. | Wrong answer | 3 in 1,500 multi-hop seeds, none in 17,000 ordinary ones |
| A strict read that a restore overtook failed with a code that says not to retry. | Needless error | 3 in 160 |
| A worker took a minute to give up on a deleted checkpoint while a log node was dead. | Slow recovery | 1 in 10,000 |
| A group without a live worker could not borrow one from a group that also listed a dead worker. | Stall | 1 in 3,000 multi-hop seeds |
| Two ways in which the sequencers never elected a leader; see [sequencer.md](sequencer.md). | Stall | 1 in 2,000 and 1 in 10,000 |

The exchange bug needed a cluster with several hops, which only 1 seed in 100 had. A sweep of only such clusters then
found the same mistake in the output tree, so that sweep is now a test of its own.

The final check on the workers was wrong twice. First, it required every worker to serve or be a spare at the end, but a former straggler is kept out of the
groups for 10 minutes by design. It now accepts a straggler that is in no group. Second, it required that no change of the
group count be pending, while the workload's DDL restarted every such change; it passed only by looking between two attempts. That
also showed that no run ever switched layouts. `RescalingSimulationTest` now stops the DDL, aims its faults at the switch, and
requires the change to finish.

Later a draining worker was made to stay for 65 s, until its successor can answer `AS OF` as far back. Drains are now checked
separately, with a timeout of 75 s.

The rescaling test found a limit that remains: a recovery keeps the number of groups. With one replica, a drain and an aborted switch left
three groups with two usable workers, and output stalled. The test now shrinks only with two replicas.

## Independent review of the changed checks

A model that wrote none of them reviewed the changes to the liveness checks. The safety checks were not changed.

| Change | Verdict | What it can hide, and the remedy |
|---|---|---|
| A quarantined straggler outside any group is accepted | A valid correction | A quarantine that never ends. Assert each group's replica count after it expires. |
| A pending rescaling is accepted, because DDL restarts it | Weaker, except in `RescalingSimulationTest` | A rescaling that is stuck. Stop the DDL and require the switch in every scenario. |
| The wait for a drain passes while a rescaling is pending | Weaker | A worker that drains forever. Check the workers after the switch. |
| A cluster with one replica for each group no longer shrinks | Weaker: the workload avoids a real failure | After a drain and an aborted switch, three groups can be left with two usable workers, and the cluster stalls until a worker is added. Fix the coordinator and restore the case. |
| One rescaling seed instead of two in the quick set | Less coverage | The second seed is back. |

## The remedies

Every run now ends by stopping the DDL and requiring that no rescaling or drain is left, that every quarantine expires, and
that no worker is idle while a group lacks a replica or another group could be formed. Clusters with one replica shrink again.
Readers ask for any timestamp of the last 60 s, and a refusal as too old is a violation; before, it was accepted for every
`AS OF` read, which the review had not noticed. The stricter checks found:

| Bug | Effect | Seeds |
|---|---|---|
| A rollback kept the group count, also with fewer workers than groups. | Stall | The removed case |
| A rescaling needed one group without a dead member, as its fence against catalog changes. | A drain that never ends | 1 in 300 rescaling seeds |
| Checkpoints were spread over up to 8 s, also when a replica waited for one, so the messages after each were gone again. | A replica that never returns | 1 in 500, with 13 groups |
| The faster replicas of a pending layout discarded messages that the slower ones needed. | A rescaling that restarts for ever | 1 in 500, with 12 groups |
| A read of a dropped view reported `limit_exceeded` after a replay without that view. Its scan could also have returned no rows. | Wrong error | 3 in 450, before the change was merged |
| An `AS OF` read of a view that was dropped during the read no longer knew when the view was created, and rewound it to before that. | Wrong answer | 2 in 2,500 |

When the 65 s wait before a switch was removed, the rescaling scenario stopped aiming its faults at the switch: they began
before or as the layout became pending. A second independent review found that weakening. In 3 of 7 seeds they now begin when
the layout is pending, and in the others up to 2 s after the switch, as before.

The third and fourth bug in the table need small exchange buffers, which the simulation has in half of its runs.

## A drain that `REFRESH` starves

Rescaling seed 293 failed at 808f9fc. It drains 15 groups to 14 under low limits, while a client refreshes a view that
fits only the serving layout. Nine pending layouts were abandoned for that view, and others for stale replicas, so the layouts did
not switch within 60 s. Refusing `REFRESH` during a drain would leave `DROP` and `CREATE` with the same effect. Now a pending layout
continues without such a view from the third attempt on (see [control-records.md](control-records.md)), and a stale replica no longer aborts it.

The next sweep of 500 rescaling seeds found a wrong answer in two: after the cluster grew, a group that had inherited no history skipped
its sealed chunks until they were stored. Our first regression test passed without the fix, because a small page ends before the gap. After
the fix, 1,000 seeds passed.
