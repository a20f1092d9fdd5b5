# Group keys and subquery guards

## The problem

The binder expanded `IN`, inserted guards and distributed `NOT`, and only then compared the trees with the group keys. Each rewrite could create a match
([W94](bugs/W94-simplified-having-matches-negated-group-key.md)) or destroy one (R111, R115), and each exception for that caused the next bug (R116 to R118).
Guards were inserted bottom-up in the binders of `CASE`, `FILTER`, `AND`, `OR` and `coalesce`, each rewriting the result of those below it (R109).

## Group keys

| Option | Verdict |
|---|---|
| Refuse every omitted boolean key that other keys determine | Sound, but it keeps the exceptions. Not built. |
| Match bound trees before guards and simplification | Not enough: binding itself rewrites (`mod`, `BETWEEN`, `concat`, implicit casts), and PostgreSQL matches syntax. |
| A separate resolved syntax tree | Every expression would be declared twice. Not built. |
| Bind the keys first, and match each syntax node while it is bound | Chosen, for several grouping sets. |

A node is a key if its tokens and its bound value equal the key's. It becomes a variable, into which no rewrite can look. `IN`, `ANY` and `ALL` stay one variable until then.
With one grouping set a match cannot change a value, so the bound trees are compared, which keeps accepting `mod(a, 2)` for `a % 2`. With several, one refusal remains of two: an expression that
binds like a key, is not written like it, and can be computed from other keys, if a set omits it or one of those ([W140](bugs/W140-key-in-another-form-changes-subtotals.md)). PostgreSQL matches some of those (an implicit cast) and not others.

Two properties of PostgreSQL's parser decide results, and are reproduced: `(p OR q) OR r` is one node, and so are `NOT BETWEEN`, `NOT IN (list)` and `IS NOT TRUE`.
Its `HAVING NOT (...)` loses subtotals, which is its own bug and is not reproduced. `RandomSubqueryTest` therefore gives it an oracle query with `OFFSET 0` around the aggregation.

## Guards

`SubqueryLowering` passes top-down over an expression with the condition under which each part is reached. It builds the same guards as before, so that stored plans stay equal.

| Option for errors that no binding restricts (R27) | Verdict |
|---|---|
| Every subquery yields its error as a word | It would end all guards. But a join, partition or temporal filter cannot place a row whose key is an error, so each needs a second plan that collects exactly the errors that it would raise. Collecting more puts correct views in error, and every fallible subquery would get a new plan. Kept for `WHERE` and `HAVING`, and extended to a guard on the other side of a `FULL JOIN` (R106). |
| Join the subquery's tables with "some row reaches it" | Stores whole tables on one shard. |
| Join only the *failing* rows with that | Chosen (`FailingRows`). A reached subquery has its complete inputs, and the semi join is normally empty. |

The union costs the input its unique keys, so a join stores it instead of probing the table. That affects only guarded subqueries with such a fallible expression, which includes any arithmetic.
Against build 2bbc5462, in milliseconds, on 400,000 accounts and 20,000 outer rows. The machine was heavily loaded and each view was created once, so only the ratios' size means anything:

| Guarded subquery | Ad hoc query, median of 3 | Backfill | Update of 50,000 accounts, worse of 2 |
|---|---|---|---|
| `IN` over a join on `branch + 1` | 337 to 503 | 556 to 940 | 97 to 78 |
| Correlated, over a derived table with `balance * 2 > limit` | 1,159 to 1,642 | 1,991 to 1,938 | 993 to 1,228 |
| A bound of `now()` | 273 to 336 | 502 to 972 | 97 to 86 |
| `GROUP BY date_trunc(...)` | 34 to 196 | 461 to 627 | 90 to 80 |
| 12 such `IN` tests in one `OR` | 30 to 162 | 478 to 1,246 | |

Only the second view reads the updated column. The guard also uses plan depth ([R140](bugs/R140-guarded-join-keys-exceed-limits.md)).

Refusing a statement that is too deep with its operand guards was rejected: it would turn a rare spurious error into a certain one, also for stored views.

## Results

- Of 674 queries and views (the conformance scripts and the treasury views among them), 673 have the logical plan of build 2bbc5462. The other is a negated disjunction whose plain operand now applies first.
- A cluster upgraded from that build corrected three views (W94, the negated disjunction, R27).
- Of 558 random grouped queries with nested keys and alternative spellings, 554 had the rows of PostgreSQL 18.6 for the same text, and 4 were refused.

## What failed

- Leaving an `IN` key as its own variable under one grouping set: the pass expanded it, and `HAVING` got `42803`. Every computed key needs a new variable.
- Withholding rows did not fix an uncorrelated derived table in a correlated subquery. Once reached, the shortcut that derives bindings from an equality evaluated it for all rows. A guarded subquery no longer takes that shortcut over a fallible filter.
- R93: reducing each `WHEN x IN (...)` from three joins to one still left 48 branches beyond the depth of 500, and was reverted.
- The first two mismatches of the random test were its own: it took the `AND` of `BETWEEN` for a connective.

## Hazards of binding revision 4

Three places assumed that every old view predates revision 3. `OutdatedPlans` would have rebuilt correct families and top-k views whose physical plan changes. `LenientBinding` would have applied the input rules of
release 0.1.0 to views that never had them. `ZoneInference` would have chosen UTC for a view that the previous upgrade had refused, because a failing plan contradicts no zone.
