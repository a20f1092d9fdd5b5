# H411: a full temporary directory halted the workers

**Found by** an independent model-run test of storage.

**Cause.** The Zstandard library unpacks itself at its first use, on the thread that encodes feed history, where the error halted the node. The peer then became the writer and halted too.

**Fix.** A worker loads the library at its start. While that fails it writes uncompressed sections, which the format allows, answers `unavailable` for compressed ones, and tries again at each use.

**Cost.** If all replicas of a group start on full disks, feeds cannot resume from compressed history until one has space.

**Test.** `CompressionLibraryTest`.
