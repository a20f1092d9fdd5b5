package dev.lockstep.connectors.postgres.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** pgoutput's description of a table or partition, which holds for its changes until the next one. */
record Relation(long oid, List<SourceColumn> columns) {
    /** Reads a Relation message after its type byte. */
    static Relation readFrom(ByteBuffer message) {
        long oid = Integer.toUnsignedLong(message.getInt());
        readString(message); // schema
        readString(message); // table
        message.get(); // replica identity setting
        List<SourceColumn> columns = new ArrayList<>();
        for (int remainingCount = message.getShort(); remainingCount > 0; remainingCount--) {
            boolean isKey = (message.get() & 1) != 0;
            String name = readString(message);
            SourceType type = new SourceType(message.getInt(), message.getInt());
            columns.add(new SourceColumn(name, type, type, isKey));
        }
        return new Relation(oid, columns);
    }

    private static String readString(ByteBuffer message) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (byte next; (next = message.get()) != 0; ) {
            bytes.write(next);
        }
        return bytes.toString(UTF_8);
    }
}
