# R255: an outage of cold storage stalls all views during a scan

**Found** in the [design of cold storage](../cold-storage.md).

**Cause.** A logged write, backfill step or retention must read the same rows on every replica and in every replay, so its timestamp can neither skip them nor fail.

**Not fixed,** and not attempted in code. A backfill could wait between steps if each shard first fetched the rows of the next step and pinned them on its disk. A logged write would need the whole table pinned before
it is logged. Both are a new mechanism, and need a cache that a worker may lack.

**Test.** `ColdOutageTest` is expected to fail. It also checks that the output continues once the location returns.
