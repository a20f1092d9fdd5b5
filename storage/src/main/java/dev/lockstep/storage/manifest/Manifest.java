package dev.lockstep.storage.manifest;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.StoredCodec;
import java.util.List;

/** A blob that references other blobs: one node of a {@link ManifestTree}. */
record Manifest(int formatVersion, List<Reference> references) {
    static final StoredCodec<Manifest> CODEC = StoredCodec.of(Manifest.class);

    private static final int FORMAT_VERSION = 1;

    enum Kind {
        MANIFEST,
        /** A page of the tree's payload. */
        PAYLOAD,
        OBJECT,
        /** A blob that the payload names, but that only a lease's own ranges retain. */
        WEAK,
        /** An object that no step is expected to read, so that cold storage may hold it. */
        COLD
    }

    record Reference(Kind kind, BlobId blob) {}

    Manifest {
        checkArgument(formatVersion == FORMAT_VERSION, "manifest formatVersion=%s is not supported", formatVersion);
    }

    Manifest(List<Reference> references) {
        this(FORMAT_VERSION, references);
    }

    List<BlobId> listBlobs(Kind kind) {
        return references.stream()
                .filter(reference -> reference.kind == kind)
                .map(Reference::blob)
                .toList();
    }
}
