package dev.lockstep.worker.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.core.ByteReader;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.history.SectionCodec.Block;
import dev.lockstep.worker.history.SectionCodec.EncodedSection;
import dev.lockstep.worker.history.SectionCodec.Header;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The bytes of one {@link SectionCodec} section: in memory until they are uploaded, and compressed in the blob store afterward. */
final class HistorySection {
    /** Uncompressed bytes, which the first thread that needs them encodes. */
    private record UnsavedBytes(Supplier<EncodedSection> encoding, long estimatedSize) {}

    private final ViewSet views;
    private int headerBytes;
    private List<BlobId> blobs = List.of();
    private @Nullable UnsavedBytes bytes;

    HistorySection(ViewSet views, List<CompletedTimestamp> timestamps, IntPredicate viewFilter) {
        this(
                views,
                new UnsavedBytes(
                        Suppliers.memoize(() -> SectionCodec.encode(timestamps, viewFilter)),
                        SectionCodec.estimateSizeBytes(timestamps, viewFilter)));
    }

    private HistorySection(ViewSet views, UnsavedBytes bytes) {
        this.views = views;
        this.bytes = bytes;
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
        EncodedSection encoded = bytes.encoding.get();
        Header header = encoded.decodeHeader();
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
        EncodedSection copy = SectionCodec.copyBlocks(encoded.bytes(), header.timestamps(), remaining);
        return List.of(
                createExpired(discarded), new HistorySection(views, new UnsavedBytes(() -> copy, copy.bytes().length)));
    }

    /** Returns a section that shares this one's bytes, which must not be uploaded yet, and keeps them. */
    HistorySection copyInMemory() {
        return new HistorySection(views, requireNonNull(bytes));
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
        return bytes == null ? 0 : bytes.estimatedSize;
    }

    /** Describes an uploaded section, as expired unless {@code isNeeded}. */
    HistoryManifest.Section describe(boolean isNeeded) {
        checkState(bytes == null, "the section has not been uploaded");
        return new HistoryManifest.Section(views, headerBytes, isNeeded ? blobs : List.of(), 0);
    }

    /** Encodes the unsaved bytes in the background, which frees the timestamps. */
    void startEncoding(HistoryThreads threads) {
        threads.runEncoder(requireNonNull(bytes).encoding, _ -> {});
    }

    /** Passes the form in which the unsaved bytes are uploaded to {@code receiver}. */
    void compress(HistoryThreads threads, Consumer<EncodedSection> receiver) {
        Supplier<EncodedSection> encoding = requireNonNull(bytes).encoding;
        threads.runEncoder(() -> SectionCodec.compressBlocks(encoding.get()), receiver);
    }

    /** Replaces the memory by the uploaded result of {@link #compress}. */
    void markSaved(int savedHeaderBytes, List<BlobId> savedBlobs) {
        headerBytes = savedHeaderBytes;
        blobs = savedBlobs;
        bytes = null;
    }

    /** The header of unsaved bytes is returned at once, and its offsets are valid only until {@link #markSaved}. */
    CompletableFuture<ByteReader> readHeader(ObjectClient access) {
        return readRange(
                access, 0, bytes == null ? headerBytes : bytes.encoding.get().headerBytes());
    }

    CompletableFuture<ByteReader> readRange(ObjectClient access, int offset, int length) {
        if (bytes != null) {
            return CompletableFuture.completedFuture(
                    new ByteReader(bytes.encoding.get().bytes(), offset, length));
        }
        return access.readRange(new ObjectLocator(blobs), offset, length, Lane.BULK)
                .thenApply(ByteReader::new);
    }
}
