# R108: `AS OF` refused a plain view that the upgrade had corrected

**Found by** a lead of an independent model-run test of upgrades.

**How it showed.** A read of such a view at a timestamp before the rebinding got `42P01`, "was created after".

**Cause.** The upgrade resets the creation version of each corrected view, and the read took that version for the view's creation.

**Fix.** It uses the view's first version. `CREATE OR REPLACE` assigns a new id, so a replacement still counts as new.

**Cost.** None.

**Test.** `PendingUpgradeTest.servesNoViewWithAnOldBinding`.

**Check of the latest fix.** An independent model-run test on real clusters read 128 plain and materialized views as of a timestamp before the upgrades from both releases, and none got `42P01`.
