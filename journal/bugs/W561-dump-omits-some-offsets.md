# W561: the dump omitted the offsets of some quoted times

**Found by** an independent model-run test of the fix of W421.

**How it showed.** A constant that is an output of a `UNION`'s arm, or is repeated in `GROUP BY` beside a text that looks like a date, had no offset, so the restored view had other rows.

**Cause.** The first fix guessed which constants are instants: it added offsets, and kept those that left the plan unchanged. An arm keeps its literal as text too, and halving the candidates separated the two copies of a key.

**Fix.** The binder reports the very strings that it parses as instants, which takes one binding and no guess.

**Cost.** None.

**Test.** `DefinitionTest.displaysTheOffsetsOfOnlyTheConstantsThatAreInstants`.
