# W422: after `RENAME COLUMN`, the console showed figures under the wrong header

**Found by** an independent model-run test of the console. A test of schema changes saw its sibling: a filtered feed that resumed after two columns had swapped
names retracted a row that it had never sent.

**Cause.** A feed sends its schema and binds its filter once, but continued through a rename, also from a cursor.

**Fix.** Renaming a view's column ends its feeds and expires its earlier cursors, as renaming the view does. The console then takes a new snapshot.

**Tests.** `FeedDefinitionTest`, and the console's "shows the new headers after columns swap names".
