# T5: the random queries never reached the planner's shortcuts

**Found by** an independent model-run comparison of views with PostgreSQL, whose finds all came from reading the code.

**How it showed.** 20,000 random queries agreed with PostgreSQL while W2, W3, W7 to W9 and W32 gave wrong answers.

**Cause.** The generators used many columns, constants of the column's own type, total orders, fixed intervals, and errors only in
final outputs. They also ignored scales.

**Fix.** The workload `shortcuts` has one narrow table with ties, times around the ends of months, and rows that fail and are
corrected, also while views are created and dropped. Its views are similar to each other, and their results do not depend on
choices that SQL leaves open, so scales are compared too.

**Cost.** About two seconds of CI.

**Tests.** `RandomQueryTest`.
