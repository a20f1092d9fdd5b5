# W41: a text parameter took the type of a later cast

**Found by** an independent model-run test of the fix of W20.

**Symptom.** With the untyped value `007`, `VALUES ($1::text, $1::bigint)` stored `7` as the text. The fix of W20 also refused statements that
PostgreSQL and the previous release accept, such as `SET n = n - $1 WHERE $1 > 0` on a numeric column.

**Cause.** Inference ignored every use as text, for the sake of `$1 IS NULL` and `INSERT ... SELECT $1`. It did not know which of two clauses
PostgreSQL analyzes first, so it refused any disagreement.

**Fix.** `ParameterUses` counts uses as text, except in a null test. If a parameter gets several types, the statement is bound again with a separate
index for each of its uses, and the first in PostgreSQL's order decides. Merely letting text conflict would have refused more valid statements.

`42P08` remains where that order is not known, or PostgreSQL refuses too: when the first use is a column's whole value or is in a window function,
and when `GROUP BY` or `DISTINCT` needs two uses to be equal.

**Cost.** Such a statement is bound once more when it is prepared. `WHERE name = $1 OR id = $1` now fails, as in PostgreSQL.

**Test.** `ParameterTypesTest`. Two of its statements had expected `42P08`, and now expect PostgreSQL's type.
