package dev.lockstep.storage;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.log.BlobId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * An immutable set of blob ids. A {@link WriteLease} numbers the blobs of a stream consecutively, so a set has a few ranges for each
 * stream, however many blobs it contains.
 *
 * @param ranges sorted and disjoint
 */
public record BlobRanges(List<KeyRange> ranges) {
    public static final BlobRanges EMPTY = new BlobRanges(List.of());

    /** The keys from {@code start} up to but excluding {@code end}. A key is an id, without its uptime if it has a writer. */
    public record KeyRange(BlobId start, BlobId end) {}

    public static BlobRanges of(Collection<BlobId> blobs) {
        RangeSet<BlobId> keys = TreeRangeSet.create();
        for (BlobId blob : blobs) {
            BlobId key = getKey(blob);
            long endStamp = key.uniqueId() == Long.MAX_VALUE ? key.stamp() + 1 : key.stamp();
            keys.add(Range.closedOpen(key, new BlobId(endStamp, key.uniqueId() + 1)));
        }
        return fromRangeSet(keys);
    }

    /** Returns all ids of {@code writerNumber}. */
    public static BlobRanges forWriter(int writerNumber) {
        return new BlobRanges(List.of(new KeyRange(
                BlobId.forWriter(writerNumber, 0, Long.MIN_VALUE), BlobId.forWriter(writerNumber, 1, Long.MIN_VALUE))));
    }

    public static BlobRanges mergeSets(Stream<BlobRanges> sets) {
        RangeSet<BlobId> keys = TreeRangeSet.create();
        sets.forEach(set -> keys.addAll(set.listKeyRanges()));
        return fromRangeSet(keys);
    }

    public boolean isEmpty() {
        return ranges.isEmpty();
    }

    public boolean contains(BlobId blob) {
        BlobId key = getKey(blob);
        int index = Collections.binarySearch(Lists.transform(ranges, KeyRange::start), key);
        return index >= 0 || (index < -1 && key.compareTo(ranges.get(-index - 2).end) < 0);
    }

    public boolean containsAll(BlobRanges other) {
        return other.withoutBlobs(this).isEmpty();
    }

    public BlobRanges withBlobs(BlobRanges added) {
        return mergeSets(Stream.of(this, added));
    }

    public BlobRanges withoutBlobs(BlobRanges removed) {
        if (isEmpty() || removed.isEmpty()) {
            return this;
        }
        RangeSet<BlobId> keys = TreeRangeSet.create(listKeyRanges());
        keys.removeAll(removed.listKeyRanges());
        return fromRangeSet(keys);
    }

    public BlobRanges getIntersection(BlobRanges other) {
        return withoutBlobs(withoutBlobs(other));
    }

    /** Returns the ids that have no writer. They are random, so each has a range of its own. */
    public List<BlobId> listBlobsWithoutWriter() {
        return ranges.stream()
                .map(KeyRange::start)
                .filter(key -> !key.hasWriter())
                .toList();
    }

    private List<Range<BlobId>> listKeyRanges() {
        return Lists.transform(ranges, range -> Range.closedOpen(range.start, range.end));
    }

    private static BlobId getKey(BlobId blob) {
        return blob.hasWriter() ? BlobId.forWriter(blob.getWriterNumber(), 0, blob.uniqueId()) : blob;
    }

    private static BlobRanges fromRangeSet(RangeSet<BlobId> keys) {
        return new BlobRanges(keys.asRanges().stream()
                .map(range -> new KeyRange(range.lowerEndpoint(), range.upperEndpoint()))
                .toList());
    }
}
