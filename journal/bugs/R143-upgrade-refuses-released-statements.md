# R143: statements of build 2bbc5462 were refused (also R142)

**Found by** an independent model-run audit of the known issues.

**How it showed.** A stored view that repeats the key `a BETWEEN 1 AND 2` as two comparisons reported `0A000` after the upgrade. 130 chained `WITH` queries got `54000`.

**Cause.** Keys of grouping sets match by syntax, in which PostgreSQL has expanded `BETWEEN` already. The limit of 500 levels counted the columns that the planner would inline.

**Fix.** `BETWEEN` is expanded before keys are matched, so the next upgrade also repairs such a view. The planner stops inlining where an expression would exceed the limit, which now applies only to an expression as it is written.

**Cost.** None.

**Test.** The script `written-forms.sql`; `InterpretedStackDepthTest.inlinesNoColumnBeyondTheLimit`, which replaces the case that expected the refusal of inlined columns.

A grouping set that has a key in both forms was refused, and is now compared with PostgreSQL.

**Still open (R142).** Each `concat_ws` is four levels deep, so about 125 nested ones exceed the limit. A function of its own would remove that, but would change the plans of all views that call it.
`acceptsDeeplyNestedConcatenations` is expected to fail.
