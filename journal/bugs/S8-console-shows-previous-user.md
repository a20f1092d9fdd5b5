# S8: the console showed the previous user's SQL

**Found by** an independent model-run test of the console. After signing out, the next user saw a `CREATE USER ... PASSWORD` statement and the names of other views.

**Cause.** Signing out cleared only the results, and only after the gateway had revoked the token.

**Fix.** Any change of the token clears the editor, the status and the cards at once, and a late reply for the old token is ignored. Signing out also removes the views and filters from the URL, and revokes the token afterward.
The existing test of the revocation now waits for that reply.

**Test.** `faults.test.js`: "leaves nothing of a user on the page...".
