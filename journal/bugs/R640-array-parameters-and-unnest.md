# R640: three statements with arrays failed or took minutes

**Found by** independent model-run tests of the client interfaces and of views, as leads.

**How it showed.** `$1 = ANY ($2::int[])` got `42883`. `SELECT unnest($1), unnest($2)` had not finished 20,000 rows after 4 minutes. `SELECT unnest(array_agg(id))` got `42803`.

**Cause.** While the statement is described, the array is NULL, and the comparison was folded before it typed `$1`. Only a lone `unnest` of a constant parsed its array once. The rewrite of a set-returning function moves its arguments to `FROM`.

**Fix.** The operand gets the element type. Any number of constant arrays become constant rows: 20,000 rows of three take 1.7 s. The aggregate gets `0A000`, like one beside such a function.

**Cost.** None.

**Test.** `ArrayParameterTest`; `ConstantArrayTest`.
