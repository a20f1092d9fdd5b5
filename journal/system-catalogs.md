# System catalogs

Release 0.1.0 rewrote the catalog queries of psql 15 and one version of pgjdbc with regular expressions. psql 18 selects one more column,
got the old answer, and crashed. We logged what psql 15 and 18, two versions of pgjdbc, asyncpg, SQLAlchemy, pandas and postgres_fdw send
to PostgreSQL 15: 184 different statements. They need arrays, object id types, set-returning functions, savepoints and, for asyncpg's
lookup of `bigint[]`, two nested recursive queries.

| Option | Result |
|---|---|
| A second, dynamically typed interpreter for catalog queries | Rejected on paper: joins, aggregates and every function would exist twice. |
| New type kinds for arrays and object ids | Rejected on paper: every codec and comparator switches on the kind, and none of these values is ever stored. |
| A label on an existing kind: an array is its text, an object id an integer | Built. Only the binder knows the label. |

The risk of the third is an array that is silently treated as text, as in `ARRAY[10] < ARRAY[9]`. Arrays therefore convert to nothing
implicitly, and ordering them is refused, as is equality where equal elements can print differently.

The functions are SQL expressions that the binder inlines, so a new one takes a line. A set-returning function is a count and an element
function, joined with a series of positions, which gives PostgreSQL's rule that several in one select list advance together. Recursion is
unrolled twice, and a third iteration that has rows is an error.
