package dev.lockstep.transport.runtime;

import static dev.lockstep.transport.runtime.DataDirectory.BLOCK_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * An open file that grows in whole blocks. Its last block is padded with zeros, and the next append writes that block
 * again, as the page cache would. One thread uses it, and closes it after a failure.
 */
final class AppendFile implements Closeable {
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private final DataDirectory directory;
    private final FileChannel channel;

    /** The data of the last, partial block. */
    private final byte[] tail = new byte[BLOCK_BYTES];

    private long endOffset;
    private boolean isEntryDurable;

    /** Opens or creates {@code path}, whose data ends at {@code endOffset}. */
    AppendFile(DataDirectory directory, Path path, long endOffset) throws IOException {
        this.directory = directory;
        this.endOffset = endOffset;
        if (getTailBytes() > 0) {
            byte[] stored = directory.readBytes(path, endOffset - getTailBytes(), getTailBytes());
            System.arraycopy(stored, 0, tail, 0, stored.length);
        }
        this.channel = directory.openChannel(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    long getEndOffset() {
        return endOffset;
    }

    void appendPieces(List<ByteBuffer> pieces) throws IOException {
        ByteBuffer buffer = DataDirectory.getTransferBuffer().put(tail, 0, getTailBytes());
        long offset = endOffset - getTailBytes();
        for (ByteBuffer piece : pieces) {
            for (int position = piece.position(); position < piece.limit(); ) {
                if (!buffer.hasRemaining()) {
                    offset += writeBuffer(buffer, offset);
                }
                int count = Math.min(buffer.remaining(), piece.limit() - position);
                buffer.put(buffer.position(), piece, position, count).position(buffer.position() + count);
                position += count;
            }
        }
        endOffset = offset + buffer.position();
        buffer.get(buffer.position() - getTailBytes(), tail, 0, getTailBytes());
        writeBuffer(buffer.put(ZEROS, 0, DataDirectory.alignUp(buffer.position()) - buffer.position()), offset);
    }

    /** Removes the padding, after which nothing can be appended, and syncs the content but not the directory entry. */
    void finishContent() throws IOException {
        channel.truncate(endOffset).force(false);
    }

    void syncFile() throws IOException {
        channel.force(false);
        if (!isEntryDurable) {
            directory.syncEntries();
            isEntryDurable = true;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private int getTailBytes() {
        return (int) (endOffset % BLOCK_BYTES);
    }

    /** Writes and clears {@code buffer}, and returns the number of bytes. */
    private int writeBuffer(ByteBuffer buffer, long offset) throws IOException {
        int sizeBytes = buffer.flip().limit();
        while (buffer.hasRemaining()) {
            channel.write(buffer, offset + buffer.position());
        }
        buffer.clear();
        return sizeBytes;
    }
}
