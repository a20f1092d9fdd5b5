# Checking the promises from outside

**Problem.** The engine's own tests share its codecs, its client and its assumptions. We needed a check that shares none
of them, runs at tens of thousands of transactions per second for an hour, and still looks at every timestamp.

## Design

| Option | Verdict |
|---|---|
| Record everything, check afterwards | Not built. 100 s at 24,000 transactions/s are 8 million changes, so an hour does not fit in memory, and a violation would show long after its cause. |
| Apply each transaction to PostgreSQL | Not built. It needs a serial replay of 80,000 changes/s, and still checks only the sampled timestamps. |
| A table model at every timestamp, PostgreSQL at samples, hashes for all other clients | Chosen. PostgreSQL evaluates 250 treasury views in about 3 s, off the checker's thread. |

Checking during the run needs a frontier. A transaction commits after every timestamp that was read before it was sent, so
the oldest unanswered submission bounds the timestamps whose contents are known.

SQL transactions were the hard part: no index in the acknowledgment, and no way to resolve a broken `COMMIT`. Giving them
keys of their own would have left predicate updates racing with keyed changes untested. They append their position to a
one-row table instead. The cluster may claim any order there, but must then match that order in every table.

## What it found

No wrong answer and no lost transaction. It found three faults of availability:

| Finding | Cause | Change |
|---|---|---|
| `AS OF` 25 to 55 s back was refused after a rolling restart, with no stall | A restored replica reads back only to its checkpoint, and its peer was restarted too soon | Workers report `readable_window_ms`, and the procedure waits for it. The verifier follows the new procedure; its check is unchanged. |
| A gateway without a catalog refused the right SQL password with `28P01` | An empty catalog has no users | It answers `57P03`, which clients retry. |
| Draining a log node with 130 MB took over 2 minutes, at about 200 blobs/s | Repair was bound by the number of blobs | Repair sends windows of 2 MB that share an fsync. The next drain of a new cluster took 100 s, two workers included. That was not the whole cause: with 600 MB a drain later exceeded 4 minutes, at about 35 blobs/s in the end. |

Two of its own mistakes showed as false violations: it dropped its views while subscribers were still reading, and it
counted the missed updates of an earlier run on the same cluster.

As an end-to-end control, one cent added to one row through psql during a run was reported at that timestamp, by the table
check and by an invariant view.

## Audit of the checks

**Problem.** `verify` had been changed to pass: it excused refused reads for 90 s after any fault, and its rolling restart
waited until `AS OF` could not fail. We read all of it again for other ways in which a broken cluster could pass.

| Leniency | What could pass | Now |
|---|---|---|
| Refused reads of any mode were excused for 90 s after a fault or a stall of 1 s | No `AS OF` at all, in a run with frequent faults | Only an age of 60 s excuses one. |
| A refusal was dropped if the strict read that dates it failed | Any refusal during an outage | That read is repeated. |
| Any permanent error was excused if a view was in error | An internal error on such a read | Only data errors are. |
| A request that got a retryable error was abandoned | Lost history behind `unavailable`; an interface that never works | Old timestamps are retried, and each kind of request must succeed at the end. |
| A feed whose snapshot fell into an error was never resumed | The missing rows of that view | Any event is a cursor. The first run showed the known wrong answer within 10 s. |
| Cursors older than 9.5 minutes were not used | A gap in place of `cursor_expired`; an outage that expires cursors | Up to 13 minutes, and each refusal is dated. |
| The restart after a fault also restarted nodes that had crashed | A crash during another node's downtime | Pids are compared. |
| Spare workers counted as healthy, and a drained node left the status | A group that stays at one replica; a cluster that never shrinks | Both are checked. |
| A replay repairs a divergence of replicas | Nondeterminism whose first answer was right | The gateways' counter must stay 0. |

The second schema, `telecom`, showed two mistakes of the model, not of the engine: an upsert is an update, which keeps an
overflow error, and a filter on an ad hoc query may reject the offending row.

The rule for old timestamps first gave each attempt 5 s. That failed two runs in which an `AS OF` read was slow, not
refused: after a restore it is reconstructed from the history, which took 8 to 11 s at 15,000 transactions/s, and each
retry started again. No promise bounds that time, so retries now wait for the whole 20 s, and slow reads are logged.
It then failed a read that had waited through 16 s of a whole-cluster recovery, because it tested strict reads only between
attempts; it now uses all readers' strict reads. The author of the reconstruction reviewed the first change, and accepted it
together with a faster reconstruction.

## What the stricter checks found

| Finding | Cause | Change |
|---|---|---|
| A cursor of 10 to 11 minutes got `catalogVersion is not retained`, 3 times in an hour | A gateway fetched the cursor's catalog version to learn whether the view existed then. The sequencers keep versions only as long as input, so a longer `history_retention` failed after 8 catalog changes and a gateway's restart. | The catalog records the version that created each relation. The first form of that change read it from the newest catalog, which forgets a view that is dropped during the read. |
| New, healthy views reported `limit_exceeded` after a lost group, with 26 workers | A slow replay was taken for a stall caused by a dropped view, and later views inherited that view's failure. | Replay counts as progress, and only operators that no remaining view needs are failed. |
| A reconstructed `AS OF` took over 20 s at 15,000 transactions/s | It read the history in sequential pages of 256 KB. | It reads 16 intervals at once. Pages of 8 MB were tried too: the slowest read took 5.2 s, against 19.7 s with intervals, but in single runs at very different machine loads. It is still too slow: on separate machines one read of a table's mirror view exceeded 20 s after a rescaling (60baef8). |
| `verify` itself held 18 GB after 40 minutes, and was killed | G1 grew the default heap; 160 MB were live. | `-Xmx6g` |

A snapshot during an error at first made every cursor in that error invalid, also those of subscribers that held the rows.
The reference feed could not have resumed, so feeds got the option `resumable`.

## 200 processes on one machine

They saturate 24 cores at any load. Each node runs in a session of its own, which Linux schedules as one group, so a
gateway or the leader got the share of one worker, and `nice` had no effect. Lowering the workers' group priority took
visible p99 under `verify` from 2.5 to 5.2 s to 0.4 to 1.1 s (single runs, 1,000 transactions/s, other work on the machine;
the other roles also got the optimizing compiler). Spacing the timestamps by 200 ms did not end the saturation.

## Memory without restarts

Faults restart each node every few minutes, which hides a slow leak, so one run of 40 minutes had only pauses (3dd669f,
`telecom`, 1,500 transactions/s). The table has each period's maximum, averaged over a role's nodes. The gateways' heaps grew
once, while other work starved the machine.

| Minutes | Worker, MB | Gateway, MB | Log node, MB | Sequencer, MB | Log node's disk, MB | Descriptors |
|---|---|---|---|---|---|---|
| 0-10 | 1,711 | 676 | 332 | 368 | 742 | 132 |
| 10-20 | 1,771 | 1,126 | 336 | 415 | 1,005 | 133 |
| 20-30 | 1,782 | 1,389 | 347 | 421 | 986 | 129 |
| 30-40 | 1,789 | 1,430 | 348 | 424 | 1,038 | 131 |

The second soak test (2638ef7, `telecom`, 2,000 transactions/s, 54 minutes) had 38 violations, all after its 32nd minute. Of
the 8 that were logged, 5 were the inherited `limit_exceeded` and 3 the 20 s rule that counted a recovery. Its resources were
flat after the first 10 minutes: 1.2 to 1.4 GB for a worker, 1.1 to 1.4 GB for a gateway, 0.9 to 1.2 GB on a log node's disk.

An earlier run with 200 processes passed with 7 kills, pauses and double faults. `verify` cannot see defects of the Java
client's protocol: a reply that overtook its result pages was found by `bench`.

## Review of these changes

A model that wrote none of them reviewed the day's changes to the checks.

| Finding | Result |
|---|---|
| The timeout of a worker's drain had grown from 4 to 6 minutes | Restored. |
| Any bare cursor inside an error may be refused, not only one after a snapshot in that error | Documented, not tightened: a client does not learn the timestamp of a snapshot whose connection broke. |
| A filtered ad hoc query of a view in error is not compared | Documented. |
| Counting only the time of service closes a false violation, but frequent outages can suppress the 20 s rule | Documented. |

No filter of `verify` was an equality, so until the last runs it exercised neither key lookups nor the workers' filtering of
feeds by key. Two of three views with an integer first column are now filtered by `= 2`. Text keys still are not.

## Runs up to release 0.1.0

The local runs shared a 32-core machine at a load average of 30 to 290, and stalls include the downtime and the start of new
JVMs, so they are no measure of speed.

| Run | Commit | Transactions | Oracle samples | Longest stall | Violations |
|---|---|---|---|---|---|
| Four runs with 34 faults of all kinds but `double` and `rolling_restart`; both workloads; two with key lookups and key-filtered feeds | 1753c47 | 2,699,761 | 409 | 22.4 s | 0 |
| 40 faults in 16 minutes: `kill` and `pause` of each role, double faults, lost groups, faults during checkpoints and recovery, full restarts; `telecom` | 60baef8 | 1,845,356 | 201 | 22.9 s | 0 |
| `kill` and `pause` of each role, a lost group, a rolling and a full restart; `telecom` | 9821ded | 1,659,975 | 129 | 18.0 s | 0 |
| Empty and old disks of each role, faults during checkpoints and recovery; `freight` | 9821ded | 1,534,409 | 114 | 19.1 s | 0 |
| Corrupt disks of each role, double faults, `resize`; `telecom` | 9821ded | 1,530,212 | 123 | 3.8 s | 0 |
| 26 workers, so with multi-hop exchanges and relays; 8 faults, among them a lost group, `resize` and a full restart | d4fce65 | 632,783 | 169 | 35.7 s | 0 |
| `--node-option memory-budget=8MB`; 8 faults | da0b738 | 957,137 | 148 | 17.9 s | 0 |
| The 250 treasury views at scale 0.001 with 200,000-row settlements; 6 workers; old disks, a lost group, a full restart | 60baef8 | 200,241 | 26 | 17.3 s | 0 |
| 200 processes on 24 cores (`--workers 190 --log-nodes 5`); a killed sequencer, a lost group, a log node's old disk | 60baef8 | 179,355 | 75 | 18.4 s | 0 |
| A Kafka source with 85,240 records; 14 faults; before the checks of `AS OF` were tightened | dca3388 | 436,494 | 23 | 18.2 s | 0 |

### Separate machines

18 machines with TLS ran 5 sequencers, 4 log nodes, 4 to 6 workers and 3 gateways, under `telecom` at an offered 15,000 transactions/s
for 8 minutes. The faults were injected from outside:

- power loss of a worker, of a gateway, of all sequencers, of all log nodes, of all workers, and twice of all machines;
- old disks, empty disks and pauses, each on a node of several roles at once;
- a two-way and a one-way partition, two disks at 20 IOPS, and five clocks off by +120 s or -30 s;
- growth from 2 groups to 3 and a drain back to 2, under DDL;
- the destruction of a worker's, a log node's and a sequencer's machine.

| Commit | Transactions | Oracle samples | Longest stall | Violations |
|---|---|---|---|---|
| 60baef8 | 5,433,196 | 95 | 32.2 s | **1**: after the drain, an `AS OF` read of four views did not finish in 20 s |

No answer was wrong and no transaction was lost. Two earlier runs of the same plan also failed only that rule.

### Soak test

One hour on an 8-core machine with 4 workers, `freight` at 4,000 transactions/s, 47 faults of all kinds and
`--fault-gap 30s` (commit 3dd669f; 14.3 million transactions). Latency is the median of the reports' p99. The other columns are
each period's maximum, averaged over a role's nodes. A worker holds two layouts during `resize`.

| Minutes | Visible p99, ms | Worker, MB | Gateway, MB | Log node, MB | Sequencer, MB | Log node's disk, MB | Descriptors |
|---|---|---|---|---|---|---|---|
| 0-10 | 107 | 1,567 | 473 | 287 | 235 | 400 | 132 |
| 10-20 | 277 | 1,493 | 587 | 301 | 257 | 565 | 131 |
| 20-30 | 181 | 2,251 | 547 | 301 | 262 | 592 | 128 |
| 30-40 | 214 | 2,603 | 675 | 303 | 298 | 629 | 126 |
| 40-50 | 206 | 1,791 | 684 | 294 | 314 | 617 | 125 |
| 50-60 | 199 | 2,286 | 721 | 312 | 284 | 579 | 121 |

**No one-hour run has passed yet.** This one refused 3 cursors of 10 to 11 minutes with the wrong error, and a second one, of
commit 2638ef7, put healthy new views in error after a slow recovery and was stopped after 54 minutes. Both defects are fixed.

## Runs up to build 2bbc5462

Each of these runs had a local cluster on one 8-core machine. Stalls include the downtime and the start of new JVMs, so they are no
measure of speed; the longest was 30.9 s. The runs used different commits after 0.1.0, and the last row 0688aad. All of them
precede the bug fixes that `bugs/` records.

| Workload | Faults | Millions of transactions | Violations |
|---|---|---|---|
| `telecom`, three runs | 24, 18, 20 | 1.75, 1.83, 1.50 | 0 |
| `freight`, two runs | 14, 11 | 2.27, 2.16 | 0 |
| `freight`, with `--node-option memory-budget=8MB` | 28 | 1.70 | 0 |
| `freight`, with `resize` and `restore` | 12 | 1.48 | 0 |
| `freight` | 10 | 0.75 | 0 |

On 12 separate machines with TLS, commit 808f9fc ran `telecom` at 3,000 transactions/s for 5 minutes. The faults were a partition and
power loss of a worker, of all sequencers, of all log nodes, and twice of all machines. Its 852,564 transactions and 133 oracle
samples had no violation, and the longest stall was 16.1 s.

These runs have most of those fixes, and used one 32-core machine that other tests overloaded:

| Commit | Options | Faults | Millions of transactions | Oracle samples | Longest stall | Violations |
|---|---|---|---|---|---|---|
| e4f386b5 | The one-hour soak test of [Usage](#usage), at 4,929 transactions/s | 51 | 17.9 | 1,650 | 27.3 s | 0 |
| 563b0363 | The same on 6 cores, at 4,675 transactions/s | 49 | 17.2 | 1,239 | 42.3 s | 0 |
| b3e8a74b | The same on 4 cores, at 4,081 transactions/s | 44 | 14.9 | 1,394 | 63.5 s | 0 |
| e4f386b5 | 200 processes: `--workers 190 --log-nodes 5 --rate 1000 --faults kill,group_loss,old_disk --recovery-timeout 5m` | 5 | 0.17 | 83 | 13.8 s | 0 |
| b32ce126 | The same, with `--duration 3m` | 7 | 0.21 | 79 | 16.0 s | 0 |

The soak test of commit 9f4a3f72, confined to 4 cores, failed after 49 minutes and 12.8 million transactions: growth from 4 to 6 workers did not end within
360 s. It reported no wrong result. A shorter run repeated that timeout, because only the added workers had a lower priority, which is
[fixed](bugs/H63-added-local-workers-starve.md).

Runs with the treasury views and with a Kafka source have not been repeated since 0.1.0; [the journal](verification.md#runs-up-to-release-010) has them.
