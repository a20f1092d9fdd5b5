package dev.lockstep.backup.archive;

import dev.lockstep.log.BlobId;

/** A blob of the log nodes. An archive stores them in packs. */
public record Blob(BlobId id, byte[] data) {}
