# R70: `min` and `max` of a `bpchar` were refused

**Found by** a model-run review of the fix of [W50](W50-bpchar-misses-padded-varchar.md), of which it was a regression.

**How it showed.** `max($1)` with a `bpchar` parameter got `0A000`. It worked on 5d6bf181.

**Cause.** The extremum must compare values without their trailing spaces and return one with them, and the aggregate operators compare what they return.

**Fix.** The aggregate runs over a text that consists of the trimmed value, a terminator that sorts before every character, and the whole value. The result is its last part.
No operator changes. Of values that differ only in their padding, SQL leaves the choice open.

**Cost.** The aggregate's values are twice as long.

**Test.** `ParameterTypesTest.findsTheExtremumOfBpchars`.
