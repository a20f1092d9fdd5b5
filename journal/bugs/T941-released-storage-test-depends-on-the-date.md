# T941: the test of 0.2.0's cold storage began to fail three hours after its fixture was written

**Found by** the full test suite.

**How it showed.** `ReleasedStorageIT` could not read the cold rows. Every write to a directory store failed, because its temporary file had vanished.

**Cause.** The store deletes temporary files that are an hour older than the one that it has just created, and read the two times through different calls. The test shifts the clock with libfaketime, which
shifts the result of `stat` but not of `statx`. Once the shift exceeded an hour, each new file was older than itself. A real clock offset affects both calls alike.

**A wrong guess.** Recent changes to the registration of cold storage were suspected first.

**Fix.** Both times come from one call. The same run also failed in the `faketime` command, whose semaphore a killed process with the same id had left; the tests now find the library without it.

**Test.** `ReleasedStorageIT.opensTheDirectoryAndContinuesItsArchive`, unchanged.
