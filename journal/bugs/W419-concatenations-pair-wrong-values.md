# W419: two `string_agg` or `array_agg` calls of a group paired the wrong values

**Found by** an independent model-run audit of the known issues, where R144 listed only its smallest part.

**How it showed.** For (ann, 900) and (bob, 100), two calls gave `ann,bob` and `100,900`. `ARRAY(SELECT ... VALUES (3), (1), (2))` was `{1,2,3}`.

**Cause.** Each call broke ties by its own argument, also under an `ORDER BY` with ties.

**Fix.** All such calls of a `SELECT` break ties by the values of all of them. An error counts as NULL there (R560). If one has no ordering and the only `FROM` item contains a `VALUES` or a series, the `SELECT` is bound again with their order. Ordering those always was rejected, since it would sort every large series and change the plans of stored views that are right. A recursion and a lateral `unnest` beside another table still give no order, which SQL leaves open.

**Cost.** The sort keys are longer. The upgrade rebuilds the views with such calls.

**Test.** The script `concatenation-order.sql`; `ConstantArrayTest`; `ReleasedViewsIT`.
