package dev.lockstep.connectors.postgres.source;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/**
 * The messages of a logical replication slot, as in PostgreSQL's "Streaming Replication Protocol". The driver's own stream
 * allocates each row whole, up to 1 GiB, so this class reads the driver's socket and skips what no column can use.
 */
final class ReplicationStream {
    /** Selects the columns whose values are needed. */
    interface ColumnFilter {
        boolean isCopied(int tableOid, int sourceIndex);
    }

    private static final Instant POSTGRES_EPOCH = Instant.parse("2000-01-01T00:00:00Z");
    private static final int DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;
    private static final int SKIP_BUFFER_BYTES = 64 << 10;
    private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;

    private final CopyDual copy;
    private final PGStream input;
    private final ColumnFilter filter;
    private long receivedLsn;

    /** Starts at the slot's confirmed LSN. */
    ReplicationStream(Connection replication, String slotName, String publicationName, ColumnFilter filter)
            throws SQLException {
        this.filter = filter;
        BaseConnection connection = replication.unwrap(BaseConnection.class);
        copy = connection
                .getCopyAPI()
                .copyDual("START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '1', publication_names %s)"
                        .formatted(slotName, SqlText.quoteLiteral(SqlText.quoteIdentifier(publicationName))));
        connection.setNetworkTimeout(Runnable::run, (int) ChangeStream.NETWORK_TIMEOUT.toMillis());
        input = getSocketStream(connection);
        input.setMinStreamAvailableCheckDelay(0);
    }

    /** Returns the LSN of the last message or keepalive. */
    long getReceivedLsn() {
        return receivedLsn;
    }

    /** Returns pgoutput's next message, or null if the socket stays empty for a millisecond. */
    @Nullable
    ByteBuffer readMessage() throws SQLException {
        try {
            while (input.hasMessagePending()) {
                int type = input.receiveChar();
                int length = input.receiveInteger4() - Integer.BYTES;
                switch (type) {
                    case 'd' -> {
                        if (input.receiveChar() == 'w') {
                            receivedLsn = readBuffer(DATA_HEADER_BYTES - 1).getLong();
                            return readPayload(length - DATA_HEADER_BYTES);
                        }
                        receivedLsn =
                                Math.max(receivedLsn, readBuffer(length - 1).getLong());
                    }
                    case 'N', 'S' -> skipBytes(length); // a notice or a parameter's value
                    case 'E' -> throw new PSQLException(new ServerErrorMessage(input.receiveErrorString(length)));
                    default ->
                        throw ConnectorException.createTransient(
                                "the upstream has ended the replication with message type='%c'", type);
                }
            }
            return null;
        } catch (IOException failure) {
            throw new PSQLException(
                    "cannot read the replication stream: " + failure, PSQLState.CONNECTION_FAILURE, failure);
        }
    }

    /** Confirms savedLsn, unless it is 0, and asks for a keepalive, which has the server's position. */
    void sendStatus(long savedLsn) throws SQLException {
        ByteBuffer status = ByteBuffer.allocate(STATUS_BYTES)
                .put((byte) 'r')
                .putLong(receivedLsn)
                .putLong(savedLsn) // flushed
                .putLong(savedLsn) // applied
                .putLong(ChronoUnit.MICROS.between(POSTGRES_EPOCH, Instant.now()))
                .put((byte) 1);
        copy.writeToCopy(status.array(), 0, STATUS_BYTES);
        copy.flushCopy();
    }

    private ByteBuffer readBuffer(int length) throws IOException {
        return ByteBuffer.wrap(input.receive(length));
    }

    /** Throws at the end of the input, where {@link PGStream#skip} would loop forever. */
    private void skipBytes(int length) throws IOException {
        byte[] buffer = new byte[Math.min(length, SKIP_BUFFER_BYTES)];
        for (int remaining = length; remaining > 0; remaining -= buffer.length) {
            input.receive(buffer, 0, Math.min(remaining, buffer.length));
        }
    }

    /** Only an insert, update or delete can exceed the limit of a value: its type, its table and one or two tuples. */
    private ByteBuffer readPayload(int length) throws IOException {
        if (length <= TableWriter.MAX_VALUE_BYTES) {
            return readBuffer(length);
        }
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        int position = 1 + Integer.BYTES;
        output.writeByte(input.receiveChar());
        int tableOid = input.receiveInteger4();
        output.writeInt(tableOid);
        while (position < length) {
            position += copyTuple(tableOid, output);
        }
        return ByteBuffer.wrap(output.toByteArray());
    }

    /** Copies a tuple, and returns its original size. Copied values are cut one byte above their limit, others are emptied. */
    private int copyTuple(int tableOid, ByteArrayDataOutput output) throws IOException {
        output.writeByte(input.receiveChar());
        int columnCount = input.receiveInteger2();
        output.writeShort(columnCount);
        int sizeBytes = 1 + Short.BYTES + columnCount;
        long keptBytes = 0;
        for (int column = 0; column < columnCount; column++) {
            int kind = input.receiveChar();
            output.writeByte(kind);
            if (kind == 't') {
                int length = input.receiveInteger4();
                int keptLength =
                        filter.isCopied(tableOid, column) ? Math.min(length, TableWriter.MAX_VALUE_BYTES + 1) : 0;
                keptBytes += keptLength;
                if (keptBytes > TableWriter.MAX_ROW_BYTES) {
                    throw TableWriter.createRowSizeError(Integer.toUnsignedLong(tableOid));
                }
                output.writeInt(keptLength);
                output.write(input.receive(keptLength));
                skipBytes(length - keptLength);
                sizeBytes += Integer.BYTES + length;
            }
        }
        return sizeBytes;
    }

    private static PGStream getSocketStream(BaseConnection connection) {
        try {
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            return (PGStream) field.get(connection.getQueryExecutor());
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("the PostgreSQL driver has no field pgStream", failure);
        }
    }
}
