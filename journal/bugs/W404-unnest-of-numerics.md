# W404: `unnest` of a `numeric` array returned other numbers

**Found by** an independent model-run test of the client interfaces.

**How it showed.** `SELECT unnest(ARRAY[10.00, 2.50, 19.99])` returned `3.1E-7`, `7E-26` and `6.2E-14`.

**Cause.** Each element was a literal with its own static scale, in a column of constant rows whose words carry their scale.

**Fix.** Each element is converted to the column's type. The other producers of constant rows unify their cells already. A stored view with such rows binds differently, so the upgrade rebuilds it.

**Cost.** None.

**Test.** `ConstantArrayTest`, `ReleasedViewsIT`.
