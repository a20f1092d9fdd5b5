# Errors in exactly the views that depend on a row

## Problem

A runtime error must appear in the views that depend on its row and in no others. Two cases were coarser. A join raised the
error of a key for every view that shared the join, including family members whose constants excluded the row. And a filter
raised the error of an overflowed column even when a later join dropped the row.

## Options

| Option | Verdict |
|---|---|
| Prove from the types that a column holds no error | An `UPDATE` can store one in any column outside the primary key. |
| Keep the failing rows, and trace each through the plan when errors are reported | Cannot know whether a join on another shard would drop the row. |
| A second copy of the plan that gets only failing rows | Doubles the operators and the joins' right sides. |
| Pass the row on, and raise the error at the end of its chain | Chosen. |

A join emits a left row whose key is an error with that error in all right columns. Most views already read one of those
columns in a predicate or a group key, so they need nothing more. The planner adds a check only for the others. Predicates that
have filtered a stream stay open as one boolean column.

In the treasury plan no join stores a further column. The cost is two small filters, one more count in one small aggregate,
and one comparison per changed row in the sinks of aggregates over joins. Elsewhere, a join below the last one stores one
more word per row if its input was filtered.

## What the tests found

`ErrorIsolationTest` plans random views with all optional rules and with none, injects overflows, and compares rows and errors.

- `NULL AND error` is an error, so one filter of two conjuncts raised an error that two filters did not. A NULL conjunct now
  rejects the row.
- Factoring a product hid the error in `NULL * error`, because the NULL kept the row out of the group's count.

Reading the code found a third case: an error in a group key passed unnoticed unless the view showed that key. It now replaces
the group's sums.
