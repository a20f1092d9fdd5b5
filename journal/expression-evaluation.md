# Expressions: one method per function, interpreted or compiled

## Problem

Views evaluate expressions on every change, so they need generated code. Constant folding and short queries can't wait for a
compiler. Two implementations of about 100 functions would drift apart.

## Design

A call lowers to an `Invocation`: a static method, its operands and its constants. The evaluator calls the method reflectively.
The emitter prints the call into a loop, where the JIT compiler inlines it. NULL and error propagation live in those two places,
not in the functions. Functions take `String`, `BigDecimal` or `double` where that is convenient, and raw words where speed matters.

The binder derives a static scale wherever PostgreSQL's does not depend on the values, so money arithmetic is long arithmetic
with an overflow check that falls back to big integers.

## Numbers

Nanoseconds per row, over a batch of 1,024 random rows; the median of five 200 ms runs on one AMD EPYC core of a busy machine.

| Expression | Generated | Interpreted |
|---|---|---|
| `CASE WHEN a < 0 THEN -a ELSE 0 END` | 1.8 | 168 |
| `t + interval '60 seconds'` | 1.6 | 78 |
| `date_trunc('hour', t)` | 2.5 | 54 |
| `round(a * b, 2)` | 4.6 | 181 |
| `round(a / n, 2)` | 12.8 | 117 |
| `a / n`, through `BigDecimal` | 136 | 215 |

Compiling took 12 to 27 ms a kernel, and about 400 ms for the first in a process. Creating an evaluator took 0.2 to 3.5 ms in the
same cold process. So interpretation wins below roughly 100,000 rows.

- **Rounded averages.** `round(sum / count, 2)` rounds twice in PostgreSQL: to 16 significant digits, then to cents. One integer
  division gives the same result while the scaled numerator is below 10^16 (the proof is at `roundQuotient`): 12.8 ns, against
  136 ns for the general quotient alone.
- **A wrong guess.** `rescale(word, -6)` looked up its divisor in a constant table, on the assumption that the JIT compiler would
  fold it. Array elements are not constants, so `round(a * b, 2)` paid a hardware division and a mispredicted branch: 9.6 ns.
  Printing the divisor into the source and rounding with masks gave 4.6 ns. The masks alone took `round(a / n, 2)` from 16.1 to 12.8 ns.

## Sums

A sum's state must return to exactly zero when its rows are retracted, in any order. Anything that is not an integer is a sparse
vector of big integers: error counts, doubles by exponent bucket, and numerics by scale with a count, since a sum takes the largest
scale still present. This path allocates and was not tuned; it keeps one word per measure and one addition for the common case.

## What the comparison with PostgreSQL found

The test runs every overload on boundary values. It corrected three assumptions: `round` accepts up to 16,383 digits, not 2,000;
`width_bucket` floors a rounded quotient, not the exact one; and `date_trunc('dow', ...)` is an unknown unit, not an unsupported
one. glibc's `cbrt` is up to two units in the last place away from `StrictMath`'s, which stays because replicas must agree.
