# W40: `N'...'` and Unicode white space still gave other results than PostgreSQL

**Found by** an independent model-run test of W33's fix.

**How it showed.** `DELETE ... WHERE varchar_column = N'EUR'` kept `'EUR '`, which PostgreSQL deletes. `'5<U+3000>'::integer` succeeded, as
did such input for booleans, dates and intervals.

**Cause.** A comparison with `char(n)` ignores the trailing spaces of both operands. The text parsers used `String.strip`.

**Fix.** Every `N'...'` gets `0A000`. Text input of other types than text must be ASCII. A logged `UPDATE` or `DELETE` and a stored plan must
keep their outcome, so the `Cast` node is as lenient as before, and the binder puts a new call, `CHECK_INPUT` or `CHECK_DATETIME_INPUT`,
around its operand.

| Option | Verdict |
|---|---|
| Make the cast strict | A logged write would replay with another outcome, and a retraction would not cancel its insertion. |
| Refuse `N'...'` only beside `varchar` | Its type passes through subqueries, `CASE` and set operations, so that needs the type `char(n)`. |

**Cost.** The refusal, also for stored views that contain `N'...'`. The upgrade rebuilds views that cast a text column. Each such cast reads
its text once more.

**Tests.** `ScriptTest` with `written-forms.sql`.
