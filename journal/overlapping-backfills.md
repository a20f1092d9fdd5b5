# DDL during a backfill, and replacements in pools

## Problem

A shard had one pending plan, and catalog versions became active in order. Any DDL that changed the plan restarted a backfill, and a view of ten rows waited for one of 40 million (R19).

## Options

| Option | Verdict |
|---|---|
| A queue of pending plans | Ends the restarts, but every `CREATE` and `DROP` waits. |
| Commit a `CREATE` only after its backfill, as a replacement does | Still needs two backfills at once, and changes what readers see meanwhile. |
| A graph for each statement, with duplicates of the earlier ones' operators | Also serves related views, but needs state names and exchange channels for each graph. Not built. |
| **One graph, divided into connected components** | Chosen. A component without a new node keeps its operators and cursors. Components that started together share their scans. |

Progress was never part of the log's meaning, since a rescaling restarts a backfill. Keeping it therefore needs no semantics revision.

An activation now lists the views that it *postpones*. The catalog becomes active without their sinks, and the output marks them, so history tells when each view became readable. It is proposed
only if other DDL waits, so a lone `CREATE` runs as before. A component with an existing view cannot be postponed, because the new plan lacks that view's old operators.

## Replacements in pools

A prepared plan has a part for each affected pool. A dead pool must not block a `CREATE` elsewhere, so that keeps the prepared plan, but takes its node ids. The session then prepares again, and the workers keep their components.

## What the simulation found

- A logged failure rebuilt the active graph from the active catalog's plan, which now has postponed sinks: 2 of 80 seeds halted a worker.
- Its own migrator adopted plans without comparing them, which was sound only while all DDL discarded them: 3 of 40 seeds had wrong rows. SQL sessions could not do that: they compare the plans against the version on which the commit is conditional.
  But nothing else checked it, so `CatalogCache`, through which every catalog change commits, now does, and the migrator attempts outdated commits on purpose. The sequencers cannot check it, since they do not decode plans.

A review found a related fault. A prepared plan is stored as a difference from the catalog's plan, and now survives changes of that. The sequencers keep only each key's last value, so a gateway that started later
applied the difference to another plan. The entry is now rewritten with each change of the plan.

The random test once hung, with constant progress. The scan of a table that a join probes has no consumer, so it was a component without a view. Each activation dropped it, the next backfill created and finished it,
and that counted as waiting DDL, so only activations were proposed. Such a component is now postponed with the others. The simulation had missed it, presumably because its tables' scans are always active.

## Remaining

A logged failure of any view abandons all components; `removeViews` could hand them over as `switchPlan` does. Scans are stateless, so they need not connect two components.
