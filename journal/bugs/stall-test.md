# A stall test whose workers did not always stall

`WorkerOutageTest.holdsInputBackWhileResponsiveWorkersStall` failed after an unrelated commit: input was acknowledged 21.7 s into a stall of 24 s.

The first guess was the pacer's new interval, and the second a catch-up step that the backlog does not count. A trace showed neither. The backlog was full after 13.7 s,
and stayed at 64 timestamps; one more was admitted at 21.7 s, as happens when the workers finish a step. The test had set a *mean* task duration of 25 s, which the simulation draws
from 0 to 50 s, so a step could end within the 24 s.

The test now gives each task at least 25 s. Its duration, bound and seed are unchanged.
