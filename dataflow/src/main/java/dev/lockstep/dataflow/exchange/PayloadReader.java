package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.Prefetcher;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Reads what an {@link Outbox} has written. A payload is a sequence of frames, so payloads can be concatenated:
 *
 * <pre>
 * frame: header length | dictionary | formats | directory length | (shard index, length) pairs | their entries | 8 bytes
 * entry: a {@link Section}, or: {@link Section#CHANNEL_LIMIT} + the offset of a format | a {@link PackedRun}
 * </pre>
 *
 * <p>The last 8 bytes let a reader load a whole word at any position of a run.
 */
public final class PayloadReader {
    static final int ALL_DESTINATIONS = -1;

    private final Prefetcher prefetcher = new Prefetcher();
    private final int shardIndex;
    private final ValuePool pool;
    private final ObjIntConsumer<Section> sectionReceiver;
    private final Consumer<PackedRun> runReceiver;

    /** Reads the entries for {@code shardIndex}. {@code sectionReceiver} also gets the section's destination. */
    public PayloadReader(
            int shardIndex, ValuePool pool, ObjIntConsumer<Section> sectionReceiver, Consumer<PackedRun> runReceiver) {
        this.shardIndex = shardIndex;
        this.pool = pool;
        this.sectionReceiver = sectionReceiver;
        this.runReceiver = runReceiver;
    }

    /** Passes on each destination's entries in order. They refer to {@code payload}, and to the pool until its next sweep. */
    public void readPayload(byte[] payload) {
        for (ByteReader frames = new ByteReader(payload); frames.hasRemaining(); frames.skip(Long.BYTES)) {
            ByteReader header = frames.readSlice(frames.readVarintAsInt());
            ByteReader directory = frames.readSlice(frames.readVarintAsInt());
            long[] dictionary = null;
            while (directory.hasRemaining()) {
                int destination = directory.readVarintAsInt();
                int sizeBytes = directory.readVarintAsInt();
                if (destination == shardIndex || shardIndex == ALL_DESTINATIONS) {
                    prefetcher.prefetchArray(payload, frames.getPosition(), sizeBytes);
                    if (dictionary == null) {
                        prefetcher.prefetchArray(payload, header.getPosition(), header.getRemaining());
                        dictionary = WordDictionary.readEntries(header, pool);
                    }
                    readEntries(destination, frames.readSlice(sizeBytes), header, dictionary);
                } else {
                    frames.skip(sizeBytes);
                }
            }
        }
    }

    private void readEntries(int destination, ByteReader entries, ByteReader formats, long[] dictionary) {
        while (entries.hasRemaining()) {
            int tag = entries.readVarintAsInt();
            int formatOffset = tag - Section.CHANNEL_LIMIT;
            if (formatOffset < 0) {
                sectionReceiver.accept(new Section(tag, entries.readSlice(entries.readInt())), destination);
            } else {
                ByteReader format = new ByteReader(
                        formats.getArray(),
                        formats.getPosition() + formatOffset,
                        formats.getRemaining() - formatOffset);
                runReceiver.accept(new PackedRun(destination, format, dictionary, entries));
            }
        }
    }
}
