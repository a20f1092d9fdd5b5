# R15: COPY refused trailing rows of only delimiters

**Found by** an independent model-run review of the documents against the product.

**Symptom.** A CSV file that ended in `,` lines failed with `23502` if the table's only `NOT NULL` column was text.

**Cause.** Such a row counted as valid if each column was nullable or text, but an unquoted empty CSV field is NULL.

**Fix.** The empty row is parsed and checked like any other, and is skipped if it is invalid.

**Test.** `CopyLayoutTest`, the case with a text key.
