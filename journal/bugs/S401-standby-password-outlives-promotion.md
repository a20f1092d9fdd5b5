# S401: The standby's administrator password outlives a promotion

**Found by** an independent model-run test of standbys.

**How it shows.** After `promote --join`, the gateways accepted the standby's password and refused the real one until they restarted.

**Cause.** The gateway edited its cached catalog, and applied later differences to the edited one.

**Fix.** The first load after a promotion fetches the whole catalog. The gateway reads the cluster's role after each catalog, so it never edits the promotion's version.

**Tests.** `ArchiveTest.endsStandbyPasswordAtPromotion`.
