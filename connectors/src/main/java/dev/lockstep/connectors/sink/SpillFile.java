package dev.lockstep.connectors.sink;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/**
 * Appended bytes, which move to a temporary file once they exceed maxMemoryBytes. The file is unlinked when it is opened, so it
 * cannot outlast a killed process. {@link #close} discards the bytes, after which more may be written.
 */
public final class SpillFile extends OutputStream {
    private final int maxMemoryBytes;
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private @Nullable FileChannel channel;
    private long sizeBytes;

    public SpillFile(int maxMemoryBytes) {
        this.maxMemoryBytes = maxMemoryBytes;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        buffer.write(bytes, offset, length);
        sizeBytes += length;
        if (buffer.size() > maxMemoryBytes) {
            spillBuffer();
        }
    }

    /** Returns the bytes from startOffset on. The stream holds no resource of its own. */
    public InputStream openInput(long startOffset) throws IOException {
        if (channel == null) {
            return new ByteArrayInputStream(buffer.toByteArray(), (int) startOffset, buffer.size());
        }
        FileChannel file = spillBuffer();
        return new BufferedInputStream(Channels.newInputStream(new ReadableByteChannel() {
            private long position = startOffset;

            @Override
            public int read(ByteBuffer target) throws IOException {
                int readCount = file.read(target, position);
                position += Math.max(0, readCount);
                return readCount;
            }

            @Override
            public boolean isOpen() {
                return file.isOpen();
            }

            @Override
            public void close() {}
        }));
    }

    @Override
    public void close() throws IOException {
        buffer = new ByteArrayOutputStream();
        sizeBytes = 0;
        FileChannel file = channel;
        channel = null;
        if (file != null) {
            file.close();
        }
    }

    private FileChannel spillBuffer() throws IOException {
        if (channel == null) {
            channel = FileChannel.open(Files.createTempFile("lockstep-sink", null), READ, WRITE, DELETE_ON_CLOSE);
        }
        buffer.writeTo(Channels.newOutputStream(channel));
        buffer = new ByteArrayOutputStream();
        return channel;
    }
}
