# W1: subscribers that shared a snapshot got missing and duplicated rows

**Found by** an independent model-run test of the clients. Six subscribers of a 130 MB view connected together and read at different speeds.
Their totals were wrong, without a fault or an error.

**Cause.** The gateway cached a snapshot's pages by their index. A page ends where the scan's range ends, and ranges follow the table's current
row count. A page that was evicted and read again could therefore end at another row, and its reader then took the next page of the first read.

**Fix.** A page's key is the continuation that its predecessor returned, compared by identity. Subscribers still share all pages as long as they got
the same predecessor. Keying by scan position would share slightly more, but the position is hidden behind `FeedSource`.

**Cost.** A subscriber whose page was evicted reads the rest of the snapshot by itself.

**Test.** `FeedHubTest.keepsSnapshotsWholeIfAnEvictedPageIsReadAgainWithOtherBoundaries`.
