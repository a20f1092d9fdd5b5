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
