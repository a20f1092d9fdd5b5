# L9: COPY skipped, split or changed rows without an error

**Found by** an independent model-run test of the documented limits.

**Symptom.** A header with spaces stripped spaces from values; the header's delimiter replaced a declared one that fitted; rows above a line of column
names vanished; `1234,50` became two columns; an empty line in a `NOT NULL` column was skipped; a stray CR split a row.

**Cause.** The guesses for files from spreadsheets ran before the declared options were tried, and did not ask whether a value could be lost.

**Fix.** The declared layout wins whenever the sampled rows are valid under it. Otherwise a guess applies only if it cannot lose or split a value:

- A title line has no value of its column.
- The comma replaces a declared delimiter only if the header's names show it.
- The first line end fixes the style.
- An empty line of a single column is skipped only at the end.
- An empty extra field must be in every line, because `1,234.50,x,` otherwise shifts its values. This sibling was found by reading.
- `\.` inside a line of the text format is refused, where PostgreSQL ends the data.

Two refusals of files that PostgreSQL loads remain, since both would silently lose or swap data there: reordered column names, and rows after the end
marker. `CopyTest` had expected a refusal of valid rows after one empty first line; PostgreSQL loads them, so that case now has two empty lines.

A test of this fix found two more lost lines. A last CSV line `\.` without a line end was taken as the end marker, although PostgreSQL stores it in a
single text column; it is now stored. After an empty first line, a malformed row was skipped as the header; only the column names are now.

**Cost.** A header with other names may not follow empty lines. Files with mixed line ends, ragged extra fields, or undeclared commas and no header are refused, with the cause.

**Test.** `CopyLayoutTest`.
