# W17: the upgrade misread a view's input, or rebuilt no view

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** After the upgrade from 0.1.0, a plain view returned 3440.04 for 107.50. With a view over `lockstep.connectors`,
no view was ever rebuilt.

**Cause.** A view that the new binder refused kept its plan, while its input was bound again and changed the encoding of a
numeric. The text `lockstep.connectors` was bound to that table's successor, whose id is above the view's; planning threw, and all
views were upgraded in one attempt.

**Fix.** `ViewRebinder` decides each view by itself, and plans it alone as a check.

- A text that is no longer valid, or that names other relations than it did, kept its plan, with casts at its scans.
  [W45](W45-rejected-view-keeps-old-plan.md) ended that.
- A query that this release refuses as unsupported is one whose result may differ from PostgreSQL's, so the view reports `0A000`.
  Keeping its plan would have kept a wrong answer.

The same upgrade, as binding revision 3, corrects the views that the fixes of the binder and the optimizer concern.

- Revision 2 did not store a view's zone. Merely raising the revision bound a view of `Europe/Rome` in UTC and changed its rows.
  Keeping the plan of every view that depends on a zone would have left, for example, a daily `sum(least(...))` rounded.
  `ZoneInference` therefore tries UTC and the zones that the stored plan names, and accepts the only binding with the same
  constants.
- `OutdatedPlans` rebuilds an old family, top-k or window whose sink changes. It is part of planning, because a user's DDL can
  replace such a plan before the upgrade commits. Rebuilding every view whose sink changes would have expired the cursors of most
  views that are right.
- Suspended views get one more attempt, since their merged operator may have been the cause.

**Cost.** Rebuilt views lose their cursors. [W37](W37-upgrade-keeps-zoned-plan.md) covers a zone that shows only in constants.

**Tests.** `ViewUpgradeTest`, and `ReleasedPlansIT` on a cluster that revision 2 wrote.
