# W826: a plain view's text gave offsets to a text array, and none to a dollar-quoted time

**Found by** an independent model-run test of the clients. It was a rest of W561.

**How it showed.** The view that was restored from the text had other rows.

**Cause.** Arrays were still recognized by the equality of their elements, and a text without a single quote was not examined.

**Fix.** The binder traces each element that it reads as an instant to the very string of its array. The shortcut is gone.

**Test.** `DefinitionTest.displaysTheOffsetsOfOnlyTheConstantsThatAreInstants`.
