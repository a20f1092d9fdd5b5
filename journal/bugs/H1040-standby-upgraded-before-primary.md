# H1040: `cluster start` hangs on a standby that is upgraded before its primary

**Found by** an independent model-run test of upgrades.

**How it shows.** The standby refused all views as "being upgraded", and `cluster start` printed nothing for 10 minutes and failed. A new standby of a 0.2.0 archive did the same.

**Cause.** The new binding revision makes all views of 0.2.0 wait for a catalog that only a primary can commit. The command waited for `/health`, and each gateway planned that catalog four times a second.

**Fix.** `/health` and the queries' error name the cause and both remedies. `cluster start` waits 15 s for the import, and then returns with that message. A standby no longer plans the upgrade.

The views stay refused until the primary's upgrade is imported or the standby is promoted ([R1148](R1148-standby-awaits-upgrade-of-primary.md)).

**Test.** `ReleasedStorageIT.startsAStandbyBeforeItsPrimaryIsUpgraded`. It times out if `cluster start` ignores that answer of `/health`.
