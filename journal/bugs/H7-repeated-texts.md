# H7: repeated texts end the gateway, or make valid writes fail

**Found by** an independent model-run test of the clients.

**How it showed.** 10,000 rows with 100 distinct texts of 5 KB were refused as "one change" above 30 MiB, through every interface. With texts of 500 KB the gateway ran
out of heap, and a source of such a table ended each gateway in turn. A Java producer ended with `OUTCOME_UNKNOWN` on a change of 16 to 30 MiB.

**Cause.** `ChangeSegmentBuilder` measured a segment by its pool, which holds a repeated value once. The encoding repeats it unless the column has at most 64 distinct
values. The rules of guarded updates were not counted at all. A producer's frames had the limit of other requests.

**Fix.** The builder counts each occurrence and each shape, and is full at 2 MiB of them. The client does not merge segments beyond that size. A cleared list drops large
shapes. A producer's frame may hold any segment, and the client refuses a change above 30 MiB at once, which leaves the producer usable.

**Cost.** A pass over the words of each change. A text above 128 KiB that many rows repeat is now in each row's encoding, and so counts toward a transaction's 1 GiB each time.

**Tests.** `SegmentSizeTest` and `TextValuesTest`.
