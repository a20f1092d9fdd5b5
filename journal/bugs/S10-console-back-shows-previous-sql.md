# S10: Back showed the previous user's SQL in the console

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After a sign-out and another user's sign-in, an older history entry showed a `CREATE USER ... PASSWORD` statement.

**Cause.** The browser restores a page's forms, or the whole page, and the page compared tokens only with the tab's storage, which already had the new one.

**Fix.** The forms have `autocomplete="off"`, and a cached page is cleared when it is shown with another token than its own. The URLs in the browser's history keep
their view names and filters.

**Cost.** The editor's text does not survive a reload.

**Test.** `faults.test.js`: "shows no SQL of an earlier sign-in after Back".
