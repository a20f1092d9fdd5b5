# W4: a plan change while a view was in error corrupted its feed

**Found by** independent model-run tests of the views and of the upgrade. After a similar view was created or dropped, and the offending row corrected,
a subscriber held two totals for one branch, or a row of weight -1. Sinks and `AS OF` reads that rewind the history were wrong alike.

**Cause.** An activation replaces a view's sink without a delta. A view in error holds partial rows, which depend on the plan: alone, a filter drops one
row; in a family, the row's group is withheld.

**Fix.** `ActivationCheck` adds a stage to the activating timestamp. Each shard sends shard 0 the error counts of the views that move, in both plans.
Shard 0 proposes a failure of each view with a nonzero sum, and a gateway rebuilds it, which expires its cursors. The failure names views and no operators, so the other
members of the family keep their feeds. DDL without writes waits up to 30 s for that rebuild, because its client's next read got `unavailable` otherwise. A log of semantics revision 2 replays without the check.

| Option | Verdict |
|---|---|
| A corrective delta | It needs a scan of both sinks, and the two may be distributed differently. |
| Each shard decides from its own counts | After a rescaling, counts of +1 and -1 stay on two shards, so healthy views would lose their cursors. |
| Every shard fails the view from the sum, without a proposal | Replicas can send different counts while another failure is unlogged, and shards would then build different graphs. |

**Cost.** One more exchange in each activating timestamp. A view that is in error when DDL moves it is `unavailable` for its rebuild, and its subscribers take a new snapshot.
History that an earlier release has already written stays wrong until its retention ends.

**Tests.** `PlanChangeTest`. The corrective delta has since replaced the rebuild for all but large views; see [R310](R310-move-rebuilds-view-in-error.md).
