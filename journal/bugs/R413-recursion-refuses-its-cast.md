# R413: `WITH RECURSIVE` refused the cast that its error asks for

**Found by** an independent model-run test of views and queries against PostgreSQL.

**How it showed.** A first term `share::numeric`, `max(amount)`, `name::varchar` or `ARRAY[name::text]` got `42804`.

**Cause.** The first two kept their operand's precision, as in W416. A mix of `varchar` and `text` did not take the first term's type.

**Fix.** W416's fix removes the precision. A recursive term of texts is converted to a first term without a length. `||` also converts arrays to their common element type, or refuses that with `0A000`.

**Cost.** None.

**Test.** The script `recursion.sql`; `ConstantArrayTest`.
