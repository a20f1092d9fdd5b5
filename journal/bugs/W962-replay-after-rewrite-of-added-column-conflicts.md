# W962: a Java replay was reported as not applied after a rewrite that keeps the columns

**Found by** an independent model-run test of the fix of [W820](W820-replay-of-older-definition-conflicts.md).

**How it showed.** Only some inserts gave an added column. After `ADD PRIMARY KEY`, or a rewrite and a rename, their replay got `SEQUENCE_CONFLICT`.

**Cause.** A rewrite makes added columns original ones, which every insert encodes. A successor counted as changed only if it had the table's name and other columns or defaults.

**Fix.** Any rewrite counts as a change, so the mismatch gets `OUTCOME_UNKNOWN`, as in [R887](R887-replay-with-partly-given-column-is-unknown.md).

`ADD PRIMARY KEY` also changed the identity of a table that had never been altered, so that no replay was acknowledged. It now records the earlier definition, as other changes do.

**Tests.** `recognizesAReplayThatOmitsTheChangedColumns`; `ConcurrentSchemaChangeTest.refusesNoReplayThatOmitsAnAddedColumnOfARewrittenTable`.
