# The SQL front end

## Problem

Users write PostgreSQL's SQL and expect its answers. The starting design used Calcite to parse, validate and decorrelate,
and already listed five places where its types differ from PostgreSQL's. Writes also arrive as SQL, so parsing is on a hot
path.

## Parser

The corpus was 60 statements, written for this comparison, that cover the required syntax: casts with `::`, `DISTINCT ON`,
interval literals, frames, `ON CONFLICT`, `COPY`, transaction control and so on. Times are for a keyed `UPDATE`, in the
third of three rounds of 5,000 on a shared machine.

| Parser | Corpus | Treasury views | First 250 views | One `UPDATE` |
|---|---|---|---|---|
| Calcite 1.41 babel | 27 of 60 | 240 of 250 | 583 ms | 45 us |
| JSqlParser 5.4 | 48 of 60 | 250 of 250 | 671 ms | 23 us |
| Our recursive descent | 59 of 60 | 250 of 250 | 124 ms | 6.8 us; 2.2 us when warm |

Calcite rejects `interval '60 seconds'`, and so ten treasury views, as well as `DISTINCT ON` and `ON CONFLICT`. JSqlParser
rejects repeated unary signs, which sqllogictest is full of, named windows with a frame, `COPY` and cursors. Either would
also need grammar changes for `SUBSCRIBE` and `AS OF`. The one statement that ours does not accept, a grant of `INSERT`
alone, it refuses on purpose. Two million mutated statements produced no error other than a categorized refusal.

Binding a keyed `UPDATE` takes 3.4 us and a one-row `INSERT` 1.2 us. That is cheap enough to bind a prepared statement
again for each execution, with its parameter values as constants. No later stage then knows about parameters, `LIMIT $1`
needs no special case, and a numeric parameter gets a static scale.

## Binder and decorrelation

There is one relational representation. While a query is bound, a column of any enclosing query is a *variable* in an
ordinary column reference, and a subquery, aggregate or window call is a variable too. Each subquery is decorrelated when
the innermost query that needs it is built; variables of queries further out act as constants until then. A second
representation with dependent joins would have doubled the node types for no further query.

The general method is Neumann and Kemper's: evaluate the subquery for the distinct outer bindings. Three cases avoid that
domain: filters over an uncorrelated input become the join's condition, a filter that equates every variable with a column
computes the bindings itself, and projections run after the join, which also gives `count(*)` its 0.

Bindings are matched by identity, not by SQL equality. The first design normalized them, which would have turned an outer
`interval '1 month'` into 30 days inside the subquery.

`avg`, variances, `bool_and`, `FILTER`, `ntile`, grouping sets, `INTERSECT` and `EXCEPT` are rewritten to five primitive
aggregates, a window and a union, so the optimizer's rules for sums apply to all of them.

## Work that follows the effect

Thirty query shapes were maintained over 200,000 rows on two shards, and each was given five kinds of one-row change. The
table has the shapes that read the whole table or partition for no or little output. It shows the slowest kind of change,
as the best of five, on a shared machine.

| Shape | Before | After | Change |
|---|---|---|---|
| `v > (SELECT avg(v) ...)` | 51 ms | 0.9 ms | A semi join whose left side is sorted; only rows between the two thresholds are paired |
| `rank() <= 3` | 39 ms | 0.6 ms | A top-k of the sort keys, then a semi join for their peers |
| `FETCH FIRST 5 ROWS WITH TIES` | 60 ms | 0.3 ms | The same |
| `min(v) OVER (PARTITION BY g)` | 41 ms | 0.3 ms | A grouping and a join instead of a window |
| `k IN (SELECT ...)` in the select list | 33 ms | 1.2 ms | "Has a row" is a `LIMIT 1`; it was a count, which changed with every insert |
| `INTERSECT ALL` with 100,000 copies | 26 ms | 1.8 ms | A window changes the last copy of a row, not the first |
| `first_value` | 19 ms | 1.3 ms | A change after the first row affects no other row |

`EXISTS` with equalities and one inequality, and so `> ALL` and `> ANY`, compares with a `min` or `max` per key instead of
counting pairs. An `IN` list of 20,000 constants took 69 s for 60,000 rows as a chain of `OR`, and takes 0.7 s as a binary
search.

## What the comparisons with PostgreSQL found

| Found by | Difference | Resolution |
|---|---|---|
| Random queries | `sum(DISTINCT interval)` returned `240 days` for `8 mons`, because distinct values were normalized | Refused |
| sqllogictest | `NULL + a * b` overflowed in Lockstep; PostgreSQL never evaluates the product | A constant NULL folds a strict call |
| sqllogictest | 1.1% of its queries cast to `real`, which alone would miss the 99% goal | `real` in expressions |
| Scripts | `x::real IN (16777217, 3)`: PostgreSQL gives the list's constants one type first | The same |
| Single queries | `stddev` had more digits; `ROLLUP` of a constant did not yield NULL; `LIMIT` over an ordered subquery ignored its order | Rounded; refused; the order is inherited |
| Random queries | With `WHERE k = 0 GROUP BY GROUPING SETS ((k), ()) ORDER BY k`, PostgreSQL 15 does not sort on `k` | Lockstep's order is the correct one. The generator hides the key behind `OFFSET 0`. |

The random generator's general schemas use no expression that can fail, because SQL leaves open whether a discarded row is
evaluated. The star schema does use them, in aggregate arguments, where exactly the surviving rows are evaluated.
