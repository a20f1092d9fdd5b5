# W29: `bench` skipped views, and passed with a violated invariant

**Found by** an independent model-run test of the operator's tools, with an invariant view that had a column list.

**Cause.** The cluster benchmark found its views with a regular expression, and skipped each statement that did not match: column lists, and quoted or qualified names.

**Fix.** It takes them from the bound catalog, as `--compute-only` does, and quotes their names in its queries. `verify` also matches statements by patterns, but refuses one that does not match.

**Test.** `BenchIT.checksAnInvariantWithAQuotedNameAndAColumnList`.
