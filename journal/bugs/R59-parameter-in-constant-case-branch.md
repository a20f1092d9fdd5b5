# R59: a parameter in a constant `CASE` branch got no type

**Found by** an independent model-run test of the protocol fixes, as a lead.

**How it showed.** `CASE WHEN false THEN $1 ELSE numeric_column END` got `42804`, also on 5d6bf181.

**Cause.** Constant folding removed the branch before its parameter's type was recorded, so the parameter became text.

**Fix.** The binder records the types of all results before it folds.

**Test.** Two `CASE` rows in the inference table of `ParameterTypesTest`.
