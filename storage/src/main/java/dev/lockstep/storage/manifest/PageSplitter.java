package dev.lockstep.storage.manifest;

import dev.lockstep.core.Hashing;
import dev.lockstep.storage.manifest.Manifest.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Content-defined chunking: a page's end depends only on nearby content, so an insertion or a removal changes few pages. */
final class PageSplitter {
    private static final int MIN_PAGE_BYTES = 16 << 10;
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final int PAYLOAD_BOUNDARY_BITS = 14;
    private static final int MIN_REFERENCE_COUNT = 128;
    private static final int MAX_REFERENCE_COUNT = 2_048;
    private static final int REFERENCE_BOUNDARY_BITS = 8;

    /** The table of the Gear rolling hash, whose high bits depend on the last 64 bytes. */
    private static final long[] GEAR_TABLE = LongStream.range(0, 256)
            .map(value -> Hashing.combine(Hashing.SEED, value))
            .toArray();

    private PageSplitter() {}

    /** Returns views of {@code payload}. */
    static List<ByteBuffer> splitPayload(byte[] payload) {
        List<ByteBuffer> pages = new ArrayList<>();
        long hash = 0;
        for (int start = 0, end = 1; end <= payload.length; end++) {
            hash = (hash << 1) + GEAR_TABLE[Byte.toUnsignedInt(payload[end - 1])];
            int length = end - start;
            if (end == payload.length
                    || length == MAX_PAGE_BYTES
                    || (length >= MIN_PAGE_BYTES && isBoundary(hash, PAYLOAD_BOUNDARY_BITS))) {
                pages.add(ByteBuffer.wrap(payload, start, length));
                start = end;
            }
        }
        return pages;
    }

    /** Returns at least one manifest. */
    static List<Manifest> splitReferences(List<Reference> references) {
        List<Manifest> pages = new ArrayList<>();
        int start = 0;
        for (int end = 1; end < references.size(); end++) {
            long hash = Hashing.combine(Hashing.SEED, references.get(end).blob().uniqueId());
            int count = end - start;
            if (count == MAX_REFERENCE_COUNT
                    || (count >= MIN_REFERENCE_COUNT && isBoundary(hash, REFERENCE_BOUNDARY_BITS))) {
                pages.add(new Manifest(List.copyOf(references.subList(start, end))));
                start = end;
            }
        }
        pages.add(new Manifest(List.copyOf(references.subList(start, references.size()))));
        return pages;
    }

    private static boolean isBoundary(long hash, int bitCount) {
        return Long.numberOfLeadingZeros(hash) >= bitCount;
    }
}
