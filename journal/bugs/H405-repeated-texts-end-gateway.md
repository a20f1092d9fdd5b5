# H405: a snapshot or base of a view that repeats texts ended the gateway

**Found by** an independent model-run stress test.

**Cause.** The sort buffer counts each distinct text once, but each block stores its texts again. The whole buffer was encoded before anything was uploaded: 1.6 GB for 16 MB.

**Fix.** The writer produces one part at a time, and the export uploads after every four. Counting repeated texts towards the buffer was rejected, since one page can already repeat them without bound.

**Test.** `SnapshotMemoryIT.storesAViewThatRepeatsTexts`.
