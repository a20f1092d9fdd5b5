# System catalogs, arrays and savepoints

Build 2bbc5462 rewrote the catalog queries of psql 15 and one version of pgjdbc with regular expressions. asyncpg, SQLAlchemy, pandas,
Hibernate's validation, jOOQ, ODBC, postgres_fdw and pg_dump all failed. The unlanded commit efaaa075 had catalogs for some of them. It was
ported (13 files conflicted), and then each real client was run until it had no error.

## Arrays and object ids

| Option | Result |
|---|---|
| A second, dynamically typed interpreter for catalog queries | Rejected on paper: joins, aggregates and every function would exist twice. |
| New type kinds | Deferred until arrays are stored: every codec and comparator switches on the kind. |
| A label on an existing kind (`DerivedType`): an array is its text, an object id an integer | Built. Only the binder knows the label. |

The risk of a label is an array that is silently treated as text, as in `ARRAY[10] < ARRAY[9]`. So arrays convert to nothing implicitly,
ordering them is refused, and so is equality where equal elements print differently. No definition may contain a labeled value, so stored
arrays can take any representation: callers use `DataType.isArray` and `getElementType`, and `ArrayExpressions` builds the operations. A
logged `UPDATE` can contain the text functions of `ArrayFunctions`, so those must stay.

Catalog functions are SQL expressions that the binder inlines. A set-returning function is a count and an element function, joined with a
series of positions. That parses the array once for each element, so a constant array, such as pg_dump's list of all tables, becomes rows.

## What the ported design got wrong

- It printed a `regclass` as text in every select list. pg_dump unites one with an `oid`. Only a statement's outputs are now formatted.
- It unrolled recursion twice. pg_dump orders its `REFRESH` statements by a recursive query over all chains of views. An uncorrelated
  recursion now runs to its fixed point during binding; asyncpg's correlated one was still unrolled. [recursion.md](recursion.md) replaced both.
- It could roll back only to a savepoint before all writes and DDL. Now DDL is undone by binding the earlier statements again, and a
  savepoint after writes works if none followed it. Undoing only some writes needs a marker in the uploaded chunks, and is refused.
- A comparison of 45 further statements with PostgreSQL found wrong answers: `DISTINCT ON` beside `unnest` lost rows (now refused),
  and `to_regclass('pg_catalog.t')` found a user's table. The type names `int` and `varchar(3)` were not found.
- An independent test found more: an outer filter hid the failure of an unrolled recursion, `WITH TIES` beside `unnest` lost rows,
  `array_agg(DISTINCT)` kept 1.0 and 1.00, and an unordered `array_agg` sorted as text.

## pg_dump

- It empties `search_path`, so view definitions must be qualified. The parser records the offsets of relation names that no `WITH` shadows.
- It emits `ALTER SCHEMA public` unless that schema has PostgreSQL's default owner, privileges and comment, so the catalogs show those.
- It adds primary keys after the data. Presenting a key as a check constraint would put it into `CREATE TABLE`, but would mislead every
  other client. A key can instead be added in the transaction that creates the table, where no row can exist.

A `jit` setting was added for compatibility and removed: asyncpg then calls `set_config` inside a larger select list.

## Advisory locks

Flyway takes one before each migration. A lock that is local to a gateway would let two migrations run at once. A lock in the sequencers
needs a lease for dead gateways, and a fence on every commit of its holder for paused ones. That is not built, so they are refused.

## Speed

Milliseconds, including psql's start, on 8 cores of a machine at a load average of 50 to 80; three runs each, of 3,000 tables and 300 views.

| Change | `'t5'::regclass` | `\d t5` |
|---|---|---|
| As ported | 259-391 | 1,925-3,008 |
| Names are compared unquoted, not quoted and unquoted again for each row; a numeric text needs no lookup | 92-100 | 1,366-2,055 |
| The rows of `lockstep.relations` and `lockstep.columns` are cached for one catalog | 81-106 | 1,217-2,661 |

The last row's slowest run was not warm; the cache removes 27% of the profile's samples. Another 42% were in the optimizer, which copies,
hashes and fingerprints 30,000 constant rows for each reference. Passing catalog rows as scan inputs instead would remove that.
