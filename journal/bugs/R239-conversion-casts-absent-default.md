# R239: ALTER TYPE from text to integer fails despite USING

**How it showed.** `ALTER note TYPE int USING note::int` got "cannot cast type text to integer", as did every conversion without an assignment cast.

**Cause.** An absent default is stored as a NULL of the column's type, which was converted like a declared default.

**Fix.** It becomes a NULL of the new type.

**Test.** `SchemaChangeTest.convertsAColumnWithoutADefaultToATypeThatNeedsAnExplicitCast`.
