# W45: a stored view whose text the new binder rejected kept its old plan

**Found by** an independent model-run review of the engine's fixes, as a lead; a test then reproduced it.

**How it showed.** If binding a stored text failed with any code but `0A000`, as at a limit or for a spelling that PostgreSQL rejects, the upgrade
stamped the old plan with the new revision. Any defect of the old binder in that view, such as a rounded `sum(least(...))`, stayed without a sign.
So did one in a view over the `lockstep.connectors` of 0.1.0.

**Cause.** The fix of W17 took such a plan for right, because the refusal said nothing against it.

**Fix.** No plan is kept. A view over the renamed status table is bound in a catalog that has the old name, and any other failure makes the view
report `0A000`. Keeping only the plans without an affected construct is not possible: a misread constant (W33) leaves no trace in a plan.

**Cost.** A view that was right but whose text is now rejected, such as one with two `ORDER BY` clauses, must be created again.

**Test.** `ViewUpgradeTest.upgradesTheOtherViewsIfOneIsRefusedOrNamesANewTable`.
