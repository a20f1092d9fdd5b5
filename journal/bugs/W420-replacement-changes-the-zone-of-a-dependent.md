# W420: replacing a plain view moved its dependents to another time zone

**Found by** an independent model-run test of schema changes.

**How it showed.** A materialized view of a Tokyo session showed UTC dates after a UTC session had replaced its input.

**Cause.** A view stored its zone only if its plan depended on it.

**Fix.** Every new view stores its creator's zone. That of an earlier view cannot be recovered, so the replacement says in a notice which zone such a view takes.

**Cost.** None.

**Test.** `DefinitionTest.keepsTheZoneOfAViewWhoseInputIsReplaced`.
