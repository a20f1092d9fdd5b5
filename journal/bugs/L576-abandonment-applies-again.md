# L576: An abandonment that keeps the id lets a later unmount fork the archive

**Found by** an independent model-run test of the fixes to archives.

**How it shows.** A synchronous archive was moved, and confirmed by `abandon-archive`. At a later start without the volume the cluster forked, and a promotion had 1 of 6 acknowledged rows.

**Cause.** The fix of L412 let the option name the archive's id, which the moved archive kept, so the option stayed in force.

**Fix.** The option names a random token that every binding replaces, also one that changes nothing else.

Accepting the same id at any path was rejected: it may be a copy, and a standby of the original would then trust a synchronous flag that no longer holds (L413).

**Tests.** `ArchiveBindingTest.appliesAbandonmentOnlyOnceIfArchiveKeepsItsId`.
