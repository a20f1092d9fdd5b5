# W1104: a title with a semicolon made `COPY` split a comma-separated file at `;`

**Found by** an independent model-run test of the fixes of transactions, as a lead. It was a rest of [W825](W825-text-copy-splits-csv-at-semicolon.md).

**How it showed.** With `HEADER`, the lines `Report; January` and `ann,sales;billing,1` were loaded into two columns.

**Cause.** With a header, only that line could make a detected delimiter ambiguous, although a line with other names than the columns may be a title.

**Fix.** Another delimiter that divides all rows does so too.

**Cost.** A file with such a header, and a comma in each of its first rows, needs `DELIMITER`.

**Test.** `CopyLayoutTest`.
