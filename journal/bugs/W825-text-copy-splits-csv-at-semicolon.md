# W825: without `CSV`, `COPY` split a file with commas at a semicolon within its values

**Found by** an independent model-run test of the clients. It was a rest of W562.

**How it showed.** `ann,sales;billing,2027-01-04` was loaded into two columns.

**Cause.** Only the declared delimiter, here the tab, made a detected one ambiguous.

**Fix.** So does any other common delimiter that divides the header or, without one, all of the first rows.

**Cost.** Such a file needs `DELIMITER`.

**Test.** `CopyLayoutTest`.
