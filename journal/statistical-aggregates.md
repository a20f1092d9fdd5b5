# Percentiles, mode, correlation and regression

## The problem

Value at risk needs `percentile_cont`, and hedging `corr`. Both were refused. A view must cancel a deleted row exactly, whatever the order of arrival.

## Correlation and regression

| Option | Verdict |
|---|---|
| Running moments in floating point, as PostgreSQL has | A retraction does not cancel its insertion, and replicas would differ with the order of rows |
| **Exact sums of x, y and their products,** as `variance` has | Only the binder changes, and windows, `FILTER` and partial aggregation come with it. Doubles go through their shortest decimal form, which is slow. |

An ad hoc `corr` over 1,000,000 rows took 0.45 s on an integer and a numeric, and 4.8 s on doubles. Exact products of doubles without that conversion would close the gap.

The first version dropped a pair with `CASE WHEN x IS NOT NULL THEN y END`, which hid an error in y where x was NULL. Random queries found it; 2,000 then agreed with PostgreSQL.

## Percentiles and mode

| Option | Verdict |
|---|---|
| `row_number()` and a join with the count | One change renumbers half of the group |
| A counted tree for each group | Logarithmic, but a new structure with its own heap accounting; not built |
| **The sorted rows that `string_agg` keeps** | A change is a search and a move of references. Calls with one ordering now share one list. |

`percentile_cont` is two lookups and the count, which the binder interpolates, so doubles and intervals share the code.

On 1,000,000 rows in one group, the view was created in 4.7 s, and a write with one update took 20 to 53 ms, as one without a view does. With 1,000 groups and a `corr` beside it, 10,000 updates took 1.0 s.
These are single runs through psql on a heavily loaded machine.

Not done: fractions that are arrays or columns, and the hypothetical-set aggregates. A mode visits all distinct values at each change; `GROUP BY` with `DISTINCT ON` is cheaper for many.
