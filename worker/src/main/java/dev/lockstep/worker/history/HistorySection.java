package dev.lockstep.worker.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.history.SectionCodec.Block;
import dev.lockstep.worker.history.SectionCodec.EncodedSection;
import dev.lockstep.worker.history.SectionCodec.Header;
import dev.lockstep.worker.output.ViewSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The bytes of one {@link SectionCodec section}: in memory until they are uploaded, and in the blob store afterward. */
final class HistorySection {

    private final ViewSet views;
    private final int headerBytes;
    private final List<BlobId> blobs;
    private byte @Nullable [] bytes;

    HistorySection(ViewSet views, EncodedSection encoded) {
        this.views = views;
        this.headerBytes = encoded.headerBytes();
        this.blobs = new ArrayList<>();
        this.bytes = encoded.bytes();
    }

    HistorySection(HistoryManifest.Section stored) {
        this.views = stored.views();
        this.headerBytes = stored.headerBytes();
        this.blobs = stored.blobs();
    }

    static HistorySection createExpired(ViewSet views) {
        return new HistorySection(new HistoryManifest.Section(views, 0, List.of(), 0));
    }

    /**
     * Returns the sections that replace this one if its unsaved bytes have deltas of {@code isDiscarded} views. An expired section
     * for those views comes first, so that their readers fail instead of finding no deltas.
     */
    List<HistorySection> discardViews(IntPredicate isDiscarded) {
        if (bytes == null) {
            return List.of(this);
        }
        Header header = SectionCodec.decodeHeader(new ByteReader(bytes, 0, headerBytes));
        ViewSet discarded = ViewSet.of(header.blocks().stream()
                .map(Block::viewId)
                .filter(isDiscarded::test)
                .toList());
        if (discarded.ids().length == 0) {
            return List.of(this);
        }
        List<Block> remaining = header.blocks().stream()
                .filter(block -> !discarded.contains(block.viewId()))
                .toList();
        return List.of(
                createExpired(discarded),
                new HistorySection(views, SectionCodec.copyBlocks(bytes, header.timestamps(), remaining)));
    }

    /** Returns a section that shares this one's bytes, which must not be uploaded yet, and keeps them. */
    HistorySection copyInMemory() {
        return new HistorySection(views, new EncodedSection(requireNonNull(bytes), headerBytes));
    }

    ViewSet getViews() {
        return views;
    }

    List<BlobId> getBlobs() {
        return blobs;
    }

    boolean isExpired() {
        return bytes == null && blobs.isEmpty();
    }

    long getUnsavedBytes() {
        return bytes == null ? 0 : bytes.length;
    }

    /** Describes an uploaded section, as expired unless {@code isNeeded}. */
    HistoryManifest.Section describe(boolean isNeeded) {
        checkState(bytes == null, "the section has not been uploaded");
        return new HistoryManifest.Section(views, headerBytes, isNeeded ? blobs : List.of(), 0);
    }

    /** Uploads the bytes, frees the memory and runs {@code listener}. Call it once. */
    void upload(ObjectClient access, BlobKind kind, Runnable listener) {
        access.writeObject(requireNonNull(bytes), kind, object -> {
            blobs.addAll(object.blobs());
            bytes = null;
            listener.run();
        });
    }

    CompletableFuture<ByteReader> readHeader(ObjectClient access) {
        return readRange(access, 0, headerBytes);
    }

    CompletableFuture<ByteReader> readRange(ObjectClient access, int offset, int length) {
        if (bytes != null) {
            return CompletableFuture.completedFuture(new ByteReader(bytes, offset, length));
        }
        return access.readRange(new ObjectLocator(blobs), offset, length, Lane.BULK)
                .thenApply(ByteReader::new);
    }
}
