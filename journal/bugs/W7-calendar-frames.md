# W7: a `RANGE` frame with a calendar offset gave wrong sums

**Found by** an independent model-run comparison of views with PostgreSQL, from reading the planner.

**How it showed.** `RANGE interval '1 month' PRECEDING` gave -930 for 70, and its view kept a row after the table was emptied.
`interval '1 day'` did the same in the night in which daylight saving time ends.

**Cause.** The window operator assumes that frame bounds never decrease, but 28 March 18:00 minus a month is later than 29 March
09:00 minus a month. The sliding sum subtracted a row twice, and a result depended on the row at which its evaluation started, so
a retraction differed from the row that had been emitted.

**Fix.** PostgreSQL only advances the head and the tail of a frame. The operator now does the same by using the running maximum of
each bound, which `SortedPartition` computes lazily and keeps up to the first changed row. A change also affects the later rows
whose maximum it sets. Semantics revision 3 marks windows with such offsets as changed, so their views are rebuilt. Refusing these
frames in the binder would have left stored views wrong.

**Cost.** For calendar offsets only: 4 bytes a row and bound, and one comparison for each row after a change, which already moves
those rows.

**Tests.** `CalendarFrameTest` compares five frames in both directions with PostgreSQL under random changes.
