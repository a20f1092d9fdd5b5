package dev.lockstep.gateway.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.dataflow.read.StoredRelation;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.manifest.BlobBundle;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import java.util.List;
import java.util.Map;

/**
 * The payload of the manifest tree of a named snapshot, or of a series of bases. The tree retains {@code objects}, which the {@link Extent}s of {@code content} refer to.
 *
 * @param storedIds those of the {@link BlobBundle} if the tree is a standby's copy, and otherwise empty
 */
record ExportManifest(
        int formatVersion,
        List<ObjectLocator> objects,
        Content content,
        @Tag(660) Map<BlobId, BlobId> storedIds) {
    static final StoredCodec<ExportManifest> CODEC = StoredCodec.of(ExportManifest.class);
    private static final int FORMAT_VERSION = 1;

    sealed interface Content {}

    /**
     * A named snapshot.
     *
     * @param rowsByRelationId each extent has encoded {@link StoredRelation}
     */
    record Relations(Extent catalog, Map<Integer, Extent> rowsByRelationId, Map<Integer, ReadError> errorsByRelationId)
            implements Content {}

    /** @param roundsByTimestamp each extent has an encoded {@link ViewBase.Round} */
    record Bases(Map<Long, Extent> roundsByTimestamp) implements Content {}

    /** What a read of a relation reports instead of rows. */
    record ReadError(int codeId, String message) {}

    ExportManifest {
        checkArgument(formatVersion == FORMAT_VERSION, "snapshot formatVersion=%s is not supported", formatVersion);
    }

    ExportManifest(List<ObjectLocator> objects, Content content) {
        this(FORMAT_VERSION, objects, content, Map.of());
    }

    static ExportManifest decodePayload(byte[] payload) {
        return BlobBundle.decodeCopy(payload)
                .map(copy -> {
                    ExportManifest original = CODEC.decode(copy.content());
                    return new ExportManifest(
                            original.formatVersion, original.objects, original.content, copy.storedIds());
                })
                .orElseGet(() -> CODEC.decode(payload));
    }

    /** Returns the locator, in this cluster, of one of {@code objects} or of a shared run. */
    ObjectLocator locateObject(ObjectLocator original) {
        return new ObjectLocator(original.blobs().stream()
                .map(blob -> storedIds.getOrDefault(blob, blob))
                .toList());
    }
}
