# R1146: A resumed PostgreSQL source that lacks a column fails, but its tables stay available

**Found by** an independent model-run test of the PostgreSQL source, from reading the code.

**How it shows.** After `RESUME` or a promotion, the tables kept their old rows for as long as the upstream lacked the column. The manual promises "`failed` and unavailable".

**Cause.** A snapshot checked the definitions before it hid the tables, and only the stream's failures hid them.

**Fix.** That failure hides them too, also after `RESNAPSHOT`. The snapshot that follows the correction still verifies the former slot.

**Test.** `IncarnationSlotTest.hidesTheTablesIfTheUpstreamLacksAColumnAtAPromotion`.
