# R1540: a copy's log nodes store cold objects of the original (open)

**Found by** an independent model-run test of [H1360](H1360-copy-recalls-foreign-cold-objects.md)'s fix, which did not cause it.

**How it shows.** A standby shared the primary's cold storage, and was restarted. Its log node then stored all 20.6 MB that one worker process of the primary had offloaded. No row was wrong.

**Cause.** The new claim covers all older objects, and a write lease covers all ids of a writer number that both clusters have issued. A leased blob that no manifest marks as cold is fetched, while the node has spare space.

**Not fixed, and not attempted in code.** Another owner's object that only a range reaches could be left out. But the cluster itself is another owner after each restart, and its feed history is leased by ranges.
If that history did not return, turning cold storage off would lose it, where the bug only uses space until that worker restarts.

**Test.** `ColdCopyTest.recallsNoBlobOfTheOriginalThatALaterClaimCovers`, an expected failure.
