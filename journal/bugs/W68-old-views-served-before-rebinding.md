# W68: after an upgrade, wrong stored views were served until the rebinding committed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The first reads after an upgrade from 5d6bf181 gave a rounded sum. With 96 MiB of recent catalog changes that lasted 8 minutes, and with 3,000 views as long as DDL kept coming.

**Cause.** Nothing refused a view whose binding was old. The rebinding is an ordinary catalog change, so the limit on those applied, and it lost its compare-and-set to any DDL.

**Fix.**

- Statements, point queries and feeds that read such a view, also through a newer one, get the retryable `unavailable`. `/health` fails meanwhile, so `cluster start` and load balancers wait. Tables and DDL stay available.
- The rebinding is exempt from the limit on catalog changes.
- A gateway commits no other change while it plans and commits the rebinding.

**Cost.** Views are unavailable for the planning time of the rebinding, about 1.5 s for 3,000 views, since only that tells which are right.

**Test.** `PendingUpgradeTest` shows the refusal of queries, and `UpgradeCommitTest` the order of the commits. Only the finder's reproduction covers the exemption.
