# WITH RECURSIVE

## The problem

A counterparty hierarchy could not be rolled up. Recursion existed only over the system catalogs, where the binder evaluated it to
constants or unrolled it twice. It had to be incremental under deletes and cycles, atomic, recoverable when it does not end, and free for
steps without it. It also had to fit checkpoints, backfills, rescaling and failures without changing them.

## Options

Only the chosen option of each table was built, so the others have reasons and no numbers.

| Where the fixpoint runs | Verdict |
|---|---|
| On all shards, with one exchange per iteration | Scales, but the number of stages would depend on the data. Every iteration costs a round between zones for all views: a hierarchy of depth 20 would take the whole latency budget. It needs a termination vote in the exchange protocol. |
| **On one shard** | One more stage at most. Size and throughput are those of one core. |

| How deletes are handled | Verdict |
|---|---|
| Count derivations | Wrong on cycles, which support themselves |
| Delete and rederive | Deletes everything reachable from a removed edge, even if the edge was redundant; nothing for `UNION ALL` |
| Keep a spanning forest | The least work, since a changed depth costs nothing. But the state depends on history, so whether a limit is exceeded would too. |
| **Number the iterations,** as differential dataflow does | One rule for `UNION` and `UNION ALL`; the state is a function of the inputs. A row that moves to another iteration costs work although the output stays. |

| What evaluates the recursive term | Verdict |
|---|---|
| A special operator for "join, filter, project" | A second implementation of joins, and many refusals |
| A plan nested inside one operator | Limits, timers, errors, EXPLAIN and failures all address operators of the plan, and each would need a translation |
| **Ordinary nodes of the plan** between a `WorkingTable` and a `Recursion` | The graph stays acyclic; only the `Recursion` pushes rows back. Two conditions in the backfill, and one for ad hoc queries, know about loops. |

## What made it small

- The recursive term is a subquery that is correlated with the iteration. `DomainPushdown` already evaluates one for all bindings at once, so `DISTINCT`, `LIMIT`,
  windows, grouping, `EXCEPT` and subqueries in the term have PostgreSQL's meaning without code of their own. A correlated recursion is the same rewrite again.
- The optimizer lowers the term as any query, over a placeholder. `LoopLowering` then copies the dependent nodes, drops their exchanges and makes each join
  store both sides. Lookup joins were not used in a loop, because they assume one change of their index for each timestamp.
- A fingerprint covers only a node's inputs, but the state of a node in a loop depends on what follows it too. The working table therefore carries the fingerprint
  of the whole draft, and a loop is kept or rebuilt as one.
- A failure stops every operator whose consumers have all stopped, which is exactly the whole loop.

## The limits

A limit on iterations alone is not enough. Two cycles through one node double the rows in each round, and a path column grows quadratically: 100,000 iterations of it are
tens of gigabytes. Those would have suspended the view, which needs a `REFRESH`. So there is a limit on size too, with multiplicities and the bytes of long values.

To be an ordinary, retractable error, it must not depend on history. The recursion ends before the first iteration at which the cumulative size is too large, and that
cutoff moves in both directions. Moving it scans the rows; an index by iteration would have cost every healthy view memory. Late iterations count eightfold, because the
usual accident is a cycle in a hierarchy, and all views wait while the recursion runs to its limit. The limits are fields of the plan, so a later release can change them
without changing a replay.

## Measurements

Through psql on a local cluster with two workers of three threads, in two runs on eight cores that other work shared (load average over 100 on 32 cores), so all are upper bounds.
The hierarchy has 1,000,000 entities in 6 levels, and its view sums by root. The graph has 200,000 nodes and about 1,000,000 edges, and its view counts what one node reaches. A write that no view reads took 27 to 61 ms.

| Operation | Run 1 | Run 2 |
|---|---|---|
| Create the hierarchy's view, the graph's view | 4.5 s, 20 s | 4.0 s, 9.3 s |
| Re-parent 1, 111, 11,111 and 111,111 entities | 44, 41, 96, 669 ms | 30, 28, 73, 398 ms |
| Delete one node's edges, which changes no result | 337 ms | 106 ms |
| Disconnect the whole graph, connect it again | 2.2 s, 0.9 s | 1.1 s, 0.5 s |
| Ad hoc: the graph, the hierarchy, the 6 ancestors of one entity | 1.9, 3.5, 1.0 s | 1.7, 2.2, 0.6 s |
| Ad hoc: a series of 10, of 100,000, and without end | 27, 482, 323 ms | 21, 363, 244 ms |
| A cycle above 1,000 chains of ancestors: to the error, a change during it, recovery | 2.4, 0.2, 2.4 s | 1.9, 0.15, 1.9 s |
| A depth column over the graph's cycles: ad hoc to the error; as a view to the error, and recovery | 30 s | 26 s; 24 s, 33 s |

The last row is the weak spot: the size limit admits 11,000,000 rows, each with five derivations, and the pool's other views wait. A lower limit would refuse a hierarchy of
8,000,000 customers. The fix is to spread a large fixpoint over several timestamps while its view reports an error, or to count derivations.

4,000 random recursive queries agreed with PostgreSQL after every transaction, and 600 seeds of random plans with tiny limits agreed with evaluation from scratch, partial rows included.

## Wrong guesses and finds

- A correlated recursion under an unreached `CASE` branch reported its limit, because guards were built only for expressions that can fail. Any correlated recursion now counts as fallible.
- Arrays seemed to need stored types. They are text with a label that only the binder reads, so a view may compute with them if none is in its result.

## Not done

- One shard owns the empty key, so all recursions share it. A recursion that copies a column of its seed unchanged, such as a root, could be partitioned by that column, with its joined inputs broadcast.
- An ad hoc query reads whole tables where it could look up each iteration's keys, and computes all iterations under an outer `LIMIT`.
- `SEARCH` and `CYCLE` need arrays of rows.
