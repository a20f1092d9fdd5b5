# S9: a password of 0.1.0 stayed on a log node that had received a copy of its checkpoint

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A log node that was added just after the upgrade still had the plaintext after 23 minutes.

**Cause.** Only the segments that 0.1.0 had written were rewritten. Repair and compaction copied its checkpoints, while they were live, into
segments that long-lived blobs kept from being compacted.

**Fix.** A copy of a blob that the garbage fence has not passed goes to a segment of the new kind `recent`. Such a segment is sealed when
the fence reaches it, and rewritten when the fence has passed it; a checkpoint of 0.1.0 has been released by then. A log node needs no
knowledge of the upgrade's time, which nothing stores.

Copies that an earlier release has made are not found. Neither is a checkpoint that this release writes before any gateway has started and
encrypted the passwords.

**Cost.** A long-lived blob that is repaired or compacted in its first 10 minutes is written once more. Earlier releases refuse a directory
with a `blobs-recent-N` file.

**Tests.** `LogNodeTest.erasesACopyOfAReleasedBlobOnceTheFenceHasPassedIt`.
