# R401: a bulk load suspended a one-to-one join over runs

**Found by** an independent model-run test of storage.

**Cause.** A view may take 10 µs for each changed row, and a lookup in runs that the memory budget cannot cache takes 67 µs or more of CPU time. Only the wait for the disk was left out.

**Fix.** `OperatorTimer` counts the blocks of runs that each operator decodes, and leaves up to 1 ms for each out of the time that the limits see. That also covers retracted minimums and maximums. The interruption of a dropped view still counts all time.

**Cost.** Such a load delays the pool's other views instead.

**Test.** `RunLookupTimeTest`.
