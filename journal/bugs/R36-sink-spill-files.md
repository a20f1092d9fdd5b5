# R36: a killed gateway left a sink's spill files

**Found by** a reading of the code in an independent model-run test of the connectors.

**Cause.** The files had names in `java.io.tmpdir`, and only an orderly end deleted them.

**Fix.** `SpillFile` unlinks its file when it opens it. A view's runs share one file, because an unlinked file needs an open descriptor.

**Test.** `ChangeBufferTest.spillsToNoFileThatCouldOutlastTheProcess`.
