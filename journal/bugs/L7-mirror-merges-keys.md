# L7: a mirror merged different keys

## How it showed

Found by independent model-run tests of the connectors, the documented limits and a desk's working day. `'EUR '` replaced `'EUR'` in a
`varchar(3)` key. A key with a generated column, and an invalid key of a partitioned table, were accepted although the mirrored key was
not unique.

## Cause

Values were parsed with SQL's assignment rule, which cuts excess spaces. The key's columns were counted after generated ones had been
left out, and `indisvalid` was not read.

## Fix

Texts are parsed as `text`, and the length check refuses them. The catalog query counts the index's own columns, and ignores an invalid
index.

## Cost

A non-key value that exceeds its `varchar(n)` only by spaces is now `unrepresentable_source_value`. Rows that have already merged
through spaces need a `RESNAPSHOT`.

## Tests

`KeyTest`.
