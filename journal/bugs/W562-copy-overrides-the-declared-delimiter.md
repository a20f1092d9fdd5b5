# W562: `COPY` split a file with an extra column at a semicolon within its values

**Found by** an independent model-run test of the fix of W418.

**How it showed.** `ann,sales;billing,2027-01-04` was loaded into two columns as `ann,sales` and `billing,2027-01-04`.

**Cause.** Another delimiter was chosen if it alone gave the right number of fields, even if the declared one divided the rows too.

**Fix.** Such a file is refused with both delimiters. A header without the declared delimiter still decides for the other.

**Cost.** A file with semicolons, without a header and with a comma in its first rows needs `DELIMITER`.

**Test.** `CopyLayoutTest`.
