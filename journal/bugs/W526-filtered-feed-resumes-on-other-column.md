# W526: a filtered feed resumed on another column after renames

**Found by** an independent model-run test of the clients, on all three interfaces.

**Cause and fix.** Those of [W422](W422-renamed-column-keeps-header.md): a cursor from before a column's rename is now refused.

**Test.** `FeedDefinitionTest.endsFeedAndRefusesItsCursorOnceColumnsChange`.
