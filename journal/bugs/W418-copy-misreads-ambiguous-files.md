# W418: `COPY` split rows at decimal commas, or shifted all columns

**Found by** an independent model-run test of a treasury desk's week.

**How it showed.** `USD;0,9215` under a title and the header `currency;rate` became `USD;0` and 9215. A file with an extra first column and an empty last one was loaded one column to the right.

**Cause.** The detection preferred the declared delimiter if any row fitted it, even after it had matched the header with another. It took empty last fields for padding without looking at the header.

**Fix.** A file that two delimiters fit loads only if it is valid as declared, as in PostgreSQL; a title or an empty line, also after the sampled rows, makes it an error that names both. So does a header that has the table's names with the other delimiter: PostgreSQL misreads that file too, but it is how a spreadsheet with decimal commas saves two columns. A header with further names makes longer rows an error, unless it begins with the table's.

**Cost.** None.

**Test.** `CopyLayoutTest`. Its case of a comma header over rows with mixed delimiters still fails the `COPY`, now with the new message.
