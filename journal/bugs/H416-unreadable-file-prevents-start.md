# H416: One unreadable file keeps a log node or sequencer from starting

**Found by** an independent model-run test of durability.

**How it shows.** With EIO on one file, both exited at every start, although wrong bytes in the same file were repaired.

**Cause.** The loaders passed a failed read to `halt`.

**Fix.** After three attempts an I/O error counts as damage. A sequencer keeps the frames before it, and takes an unreadable identity for a copy. A log node scans instead of using the index, and starts without an unreadable segment.

Treating every failure as damage was rejected: wrong permissions after a restore would make all nodes drop their data. For the same reason a log node never deletes the unreadable segment, and the only sequencer of a cluster still exits.

**Tests.** `UnreadableFilesTest`.
