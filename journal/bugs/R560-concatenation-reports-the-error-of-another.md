# R560: a `string_agg` reported the error of another whose result is unused

**Found by** an independent model-run test of the fix of W419, and a query that the author tried at the same time.

**How it showed.** A query of one concatenation of a subquery got the division by zero of another, which 0.2.0 and PostgreSQL do not evaluate.

**Cause.** Each call sorts by the arguments of all.

**Fix.** In those sort keys an error counts as NULL.

**Cost.** The operator stores each value twice, as an argument and as a key.

**Test.** The script `concatenation-order.sql`.
