# W925: a generated column that is added later has its default (open; no fix is possible)

**Found by** the author of [W774](W774-generated-column-of-empty-table.md)'s fix, as its remainder.

**How it shows.** A column that is generated upstream is added to the table of a running Debezium source. Every row has the default there, until a snapshot's row has had the column.

**Cause.** PostgreSQL does not stream the column.

**Why no fix is possible.** Debezium 3.7.1 copied two tables `(id int PRIMARY KEY)`. One then got `doubled int GENERATED ALWAYS AS (id * 2) STORED`, and both an insert. The two records differed only in the table's
name and their positions; both schemas had only `id`. So these histories give the same records and the same statement in Lockstep:

| Upstream | After `ADD COLUMN doubled` here |
|---|---|
| Has added the generated column | The default is wrong, also in the existing rows, and before any record arrives |
| Will add a plain column later | The default is right |

The second is the only order of an ordinary migration in which the source never meets an unknown field.

**A failed attempt.** Requiring every column of every row, unless `local_columns` lists it, stops the first history at its next change. It stops the second too:
`DebeziumValueTest.continuesIfTheTableGetsAColumnBeforeTheUpstream` failed. It also leaves the existing rows wrong.

**Test.** `DebeziumValueTest.neverStoresNullForAGeneratedColumnThatIsAddedLater`, an expected failure.
