# L831: an insert lost its value of an added column

**Found by** an independent model-run test of the clients, on 0.2.0 too.

**How it showed.** After `ADD COLUMN`, one insert of an HTTP request or a Java producer omitted the column. The later ones gave it, were acknowledged, and stored the default.

**Cause.** An insert leaves omitted last columns to the workers, so its shape can be narrower than the table. `ChangeDraft` kept its shape while the template's list of columns had the new insert's width, but that list always has the table's width.

**Fix.** It compares the shape's width. The values never reached the log, so no upgrade can restore them; the changelog says which columns to check. The gateway refuses 0.2.0's client, which has the same code.

**Test.** `SchemaChangeTest.storesAnAddedColumnAfterAnInsertThatOmitsIt`.
