package dev.lockstep.storage.manifest;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.rpc.StoredCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The payload of a manifest tree, in a form that can be copied to a running cluster without being interpreted. The copies need new ids,
 * because that cluster's log nodes take the original ones for garbage. Only a copy is stored in this form, after a marker byte.
 *
 * @param content the original payload, a {@link StoredCodec} encoding that refers to blobs by the ids with which they were first written
 * @param storedIds for each of those ids, that of the blob in this cluster
 */
@SuppressWarnings("ArrayRecordComponent")
public record BlobBundle(byte[] content, Map<BlobId, BlobId> storedIds) {
    private static final StoredCodec<BlobBundle> CODEC = StoredCodec.of(BlobBundle.class);
    private static final byte COPY_MARKER = (byte) 0xfe;

    /** Returns nothing for the payload of an original. */
    public static Optional<BlobBundle> decodeCopy(byte[] payload) {
        return payload[0] == COPY_MARKER
                ? Optional.of(CODEC.decode(Arrays.copyOfRange(payload, 1, payload.length)))
                : Optional.empty();
    }

    /** Returns the bundle of an original or a copy. */
    public static BlobBundle fromTree(ManifestTree tree) {
        byte[] payload = tree.getPayload();
        return decodeCopy(payload)
                .orElseGet(() -> new BlobBundle(payload, Maps.toMap(tree.listColdBlobs(), blob -> blob)));
    }

    /** Writes a tree that retains the stored blobs. */
    public void writeTree(ObjectClient client, Consumer<ManifestTree> receiver) {
        byte[] payload = Bytes.concat(new byte[] {COPY_MARKER}, CODEC.encode(this));
        ManifestTree.EMPTY.writeVersion(
                client,
                new ManifestTree.Content(payload, List.of(), List.of(), List.copyOf(storedIds.values())),
                receiver);
    }
}
