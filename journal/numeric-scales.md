# The scale of conditional numerics

## Problem

`coalesce(balance, 0)` had the static scale 2, so its text was `0.00` where PostgreSQL's is `0`. The conformance tests ignored
trailing zeros and could not see it. A static scale is what makes a sum one addition; a sum of numerics without one interns a vector
for each row.

## Options

| Option | Outcome |
|---|---|
| Push a cast to text into the branches | Not built. It fixes the sample, but not output, subqueries, `UNION`, sums or quotients. |
| No static scale for mixed branches, and nothing else | Right, but ten treasury views sum such a `CASE` over every posting. |
| The same, and split the expression into a fixed-point value and a scale where that is known | Chosen. Comparisons, casts and `round` use the value. A sum becomes a fixed-point sum and one count for each larger scale. |

`sum(CASE WHEN x > 0 THEN x ELSE 0 END)` needs no count, because it is zero exactly when no row took the branch. With that rule
`EXPLAIN DATAFLOW` of the 250 treasury views lists the same operators as in 0.1.0. In a generated kernel, `coalesce(m, 0) > 5` takes 0.8 ns
per row before and after, and `m + coalesce(m, 0)` 1.6 ns; a bare `coalesce(m, 0)` went from 0.4 to 0.9 ns (busy machine, best of three).

## What went wrong

- The split first ran inside `Calls.bind`. `SELECT coalesce(m, 0) > 0 ... GROUP BY coalesce(m, 0)` then no longer contained its key and
  was rejected. 5,000 random queries missed that; a list of written ones found it. It now runs after keys are matched.
- Above the scale 200 a result has no static scale, and the split and the binder called each other until the stack overflowed.
- With trailing zeros compared, 3 of 5,000 random queries differed, each in which of two equal values stands for a group or a tie.
  PostgreSQL's choice depends on row order, so only the random test and one script still ignore them.
