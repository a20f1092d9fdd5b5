# W421: a dump did not restore equal

**Found by** independent model-run tests of the client interfaces and of a treasury desk's week.

**How it showed.** A plain view with `paid_at >= '2027-01-04'` had other rows when it was restored in another zone. A default with a unary minus, and the key of a table with a long name, failed to restore. A first value lost its leading U+FEFF.

**Cause.** The dump had the view's text as written, internal names of functions, constants without their types, and a constraint name of over 63 characters. `COPY FROM` skips a byte-order mark.

**Fix.** A plain view's displayed text has the offset of each constant that is an instant (see W561). Defaults are printed in SQL syntax with typed constants, and the key's name is truncated. `COPY TO` escapes a leading U+FEFF; keeping the mark in the text format was rejected, since editors write one far more often than values begin with one.

**Cost.** The first display of a plain view with quoted constants binds it.

**Test.** `DefinitionTest`; `CopyOutputTest.writesALeadingByteOrderMarkSoThatItIsLoadedAgain`.
