package dev.lockstep.state.memory;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads many short ranges of the spill file at once, past the page cache, with Linux's asynchronous I/O. Filling and
 * reclaiming page cache for rows that are read once takes several times as long; see journal/state-beyond-memory.md. The
 * kernel writes a range's dirty pages first, so a read sees what was written through the page cache.
 */
final class DirectReader implements AutoCloseable {
    static final boolean IS_SUPPORTED = Libc.IS_LINUX && "amd64".equals(System.getProperty("os.arch"));
    static final int MAX_RANGE_BYTES = Libc.PAGE_BYTES;

    private static final long SYS_IO_SETUP = 206;
    private static final long SYS_IO_DESTROY = 207;
    private static final long SYS_IO_GETEVENTS = 208;
    private static final long SYS_IO_SUBMIT = 209;
    private static final int MAX_REQUEST_COUNT = 256;
    private static final int MAX_INTERRUPTION_COUNT = 10_000;

    // A struct iocb, whose other fields are 0 for a read, and a struct io_event.
    private static final int REQUEST_WORD_COUNT = 8;
    private static final int REQUEST_INDEX_WORD = 0;
    private static final int REQUEST_DESCRIPTOR_WORD = 2;
    private static final int REQUEST_BUFFER_WORD = 3;
    private static final int REQUEST_SIZE_WORD = 4;
    private static final int REQUEST_OFFSET_WORD = 5;
    private static final int EVENT_WORD_COUNT = 4;
    private static final int EVENT_INDEX_WORD = 0;
    private static final int EVENT_RESULT_WORD = 2;

    /** A range may cross a page boundary. */
    private static final long BUFFER_BYTES = 2L * Libc.PAGE_BYTES;

    private final int fileDescriptor;
    private final long context;
    private final long buffers = AddressSpace.reserveRange(MAX_REQUEST_COUNT * BUFFER_BYTES);
    private final long requests = Libc.allocateZeroed((long) MAX_REQUEST_COUNT * REQUEST_WORD_COUNT * Long.BYTES);
    private final long requestPointers = Libc.allocateZeroed((long) MAX_REQUEST_COUNT * Long.BYTES);
    private final long events = Libc.allocateZeroed((long) MAX_REQUEST_COUNT * EVENT_WORD_COUNT * Long.BYTES);

    private DirectReader(int fileDescriptor, long context) {
        this.fileDescriptor = fileDescriptor;
        this.context = context;
    }

    /** Returns null if the file is not open for direct reads, or if the kernel refuses a context. */
    static @Nullable DirectReader tryCreate(int fileDescriptor) {
        if (fileDescriptor < 0) {
            return null;
        }
        long contextAddress = Libc.allocateZeroed(Long.BYTES);
        boolean isCreated = Libc.callKernel(SYS_IO_SETUP, MAX_REQUEST_COUNT, contextAddress, 0, 0) == 0;
        long context = Memory.getLong(contextAddress);
        Libc.free(contextAddress);
        return isCreated ? new DirectReader(fileDescriptor, context) : null;
    }

    /**
     * Loads the pages of {@code sizeBytes} at each of the first {@code count} addresses into frames, as far as they are only in
     * the file. After a failed read, the access reads its page again.
     */
    void readRanges(long[] addresses, int count, long sizeBytes) {
        int requestCount = 0;
        for (int index = 0; index < Math.min(count, MAX_REQUEST_COUNT); index++) {
            long address = addresses[index];
            SpillExtent extent = PageTable.findExtent(address);
            if (extent != null && extent.needsRead(SpillExtent.getPageIndex(address))) {
                long bytesInExtent = Math.min(sizeBytes, Libc.HUGE_PAGE_BYTES - address % Libc.HUGE_PAGE_BYTES);
                Memory.putWord(
                        requestPointers,
                        requestCount++,
                        prepareRequest(index, extent.getFileOffset(address), bytesInExtent));
            }
        }
        int submittedCount = (int) Libc.callKernel(SYS_IO_SUBMIT, context, requestCount, requestPointers, 0);
        awaitEvents(submittedCount);
        for (int event = 0; event < submittedCount; event++) {
            int index = (int) Memory.getWord(events, event * EVENT_WORD_COUNT + EVENT_INDEX_WORD);
            long readBytes = Memory.getWord(events, event * EVENT_WORD_COUNT + EVENT_RESULT_WORD);
            SpillExtent extent = Objects.requireNonNull(PageTable.findExtent(addresses[index]));
            for (int page = 0; page < readBytes / Libc.PAGE_BYTES; page++) {
                extent.offerPage(
                        SpillExtent.getPageIndex(addresses[index]) + page,
                        buffers + index * BUFFER_BYTES + (long) page * Libc.PAGE_BYTES);
            }
        }
    }

    @Override
    public void close() {
        Libc.callKernel(SYS_IO_DESTROY, context, 0, 0, 0);
        AddressSpace.freeRange(buffers, MAX_REQUEST_COUNT * BUFFER_BYTES, false);
        Libc.free(requests);
        Libc.free(requestPointers);
        Libc.free(events);
    }

    private long prepareRequest(int index, long fileOffset, long sizeBytes) {
        long request = requests + (long) index * REQUEST_WORD_COUNT * Long.BYTES;
        long pageOffset = fileOffset & -Libc.PAGE_BYTES;
        Memory.putWord(request, REQUEST_INDEX_WORD, index);
        Memory.putWord(request, REQUEST_DESCRIPTOR_WORD, (long) fileDescriptor << Integer.SIZE);
        Memory.putWord(request, REQUEST_BUFFER_WORD, buffers + index * BUFFER_BYTES);
        Memory.putWord(
                request,
                REQUEST_SIZE_WORD,
                Math.ceilDiv(fileOffset + sizeBytes - pageOffset, Libc.PAGE_BYTES) * Libc.PAGE_BYTES);
        Memory.putWord(request, REQUEST_OFFSET_WORD, pageOffset);
        return request;
    }

    /** A signal ends the wait early, with an error if no event has arrived. */
    private void awaitEvents(int count) {
        for (int receivedCount = 0, interruptionCount = 0; receivedCount < count; ) {
            int remainingCount = count - receivedCount;
            long target = events + (long) receivedCount * EVENT_WORD_COUNT * Long.BYTES;
            long result = Libc.callKernel(SYS_IO_GETEVENTS, context, remainingCount, remainingCount, target);
            receivedCount += (int) Math.max(0, result);
            if (result < 0 && ++interruptionCount > MAX_INTERRUPTION_COUNT) {
                throw new IllegalStateException("io_getevents keeps failing with remainingCount=" + remainingCount);
            }
        }
    }
}
