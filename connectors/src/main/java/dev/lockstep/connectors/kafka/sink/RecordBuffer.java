package dev.lockstep.connectors.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Iterators;
import dev.lockstep.connectors.sink.ChangeBuffer;
import dev.lockstep.connectors.sink.SpillFile;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.JsonOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The data records of the next Kafka transaction: timestamp by timestamp, the consolidated retractions and then the insertions. */
final class RecordBuffer implements AutoCloseable {
    private static final int MAX_MEMORY_BYTES = 16 << 20;
    /** Separates the key from the value in a buffered row. JSON output escapes it. */
    private static final char KEY_TERMINATOR = '\t';

    /** Receives a record. Those of one key, or of one row if key is null, have the same non-negative hash. */
    interface RecordHandler {
        void handleRecord(int hash, byte @Nullable [] key, byte[] value);
    }

    /** The JSON that precedes a view's row, and each of its values. */
    private record ViewFormat(
            List<Column> columns, byte[] prefix, List<byte[]> fieldNames, int[] keyIndexes, int[] rowIndexes) {}

    private final List<ViewFormat> formats;
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();
    private final ChangeBuffer changes = new ChangeBuffer();
    private final SpillFile records = new SpillFile(MAX_MEMORY_BYTES);
    private final DataOutputStream output = new DataOutputStream(new BufferedOutputStream(records));
    private long recordCount;
    private long changesTimestamp;

    RecordBuffer(List<CatalogView> views, CatalogConnector sink) {
        formats = views.stream()
                .map(view -> new ViewFormat(
                        view.columns(),
                        "%c\"view\":%s,\"row\":"
                                .formatted(KEY_TERMINATOR, new TextNode(view.name()))
                                .getBytes(UTF_8),
                        view.columns().stream()
                                .map(column -> (new TextNode(column.name()) + ":").getBytes(UTF_8))
                                .toList(),
                        sink.findKeyIndexes(view),
                        IntStream.range(0, view.columns().size()).toArray()))
                .toList();
    }

    boolean isEmpty() {
        return recordCount == 0 && changes.isEmpty();
    }

    void addRows(long timestamp, int viewIndex, byte[] encodedRows) throws IOException, SQLException {
        if (timestamp != changesTimestamp) {
            completeTimestamp();
            changesTimestamp = timestamp;
        }
        ViewFormat format = formats.get(viewIndex);
        Batch rows = new Batch(format.columns.size());
        codec.decodeBatch(new ByteReader(encodedRows), rows, pool);
        ByteWriter text = new ByteWriter();
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            text.setSize(0);
            if (format.keyIndexes.length > 0) {
                writeObject(format, format.keyIndexes, rows, rowIndex, text);
            }
            writeObject(format, format.rowIndexes, rows, rowIndex, text.writeRaw(format.prefix));
            changes.addChange(new String(text.getArray(), 0, text.getSize(), UTF_8), rows.getWeight(rowIndex));
        }
        pool.sweep();
        if (changes.getMemoryBytes() > MAX_MEMORY_BYTES) {
            changes.spillChanges();
        }
    }

    /** Passes on the records, and deletes them. The last timestamp must be complete. */
    void drainRecords(RecordHandler handler) throws IOException, SQLException {
        completeTimestamp();
        output.flush();
        try (DataInputStream input = new DataInputStream(records.openInput(0))) {
            for (; recordCount > 0; recordCount--) {
                int hash = input.readInt();
                byte[] key = input.readNBytes(input.readInt());
                handler.handleRecord(hash, key.length == 0 ? null : key, input.readNBytes(input.readInt()));
            }
        }
        records.close();
    }

    @Override
    public void close() throws IOException {
        try (records) {
            changes.clearChanges();
        }
    }

    private void writeObject(ViewFormat format, int[] columnIndexes, Batch rows, int rowIndex, ByteWriter text) {
        text.writeByte('{');
        for (int index = 0; index < columnIndexes.length; index++) {
            int column = columnIndexes[index];
            if (index > 0) {
                text.writeByte(',');
            }
            text.writeRaw(format.fieldNames.get(column));
            JsonOutput.writeValue(
                    rows.getWord(column, rowIndex), format.columns.get(column).type(), SqlTimeZone.UTC, pool, text);
        }
        text.writeByte('}');
    }

    /** Returns the timestamp in the value of a data record, or 0 if no sink has written it. */
    static long parseTimestamp(byte @Nullable [] value) {
        try {
            return value == null
                    ? 0
                    : new JsonMapper().readTree(value).path("timestamp").asLong();
        } catch (IOException _) {
            return 0;
        }
    }

    private void completeTimestamp() throws IOException, SQLException {
        changes.scanChanges(all -> writeRecords(Iterators.filter(all, change -> change.weight() < 0)));
        changes.scanChanges(all -> writeRecords(Iterators.filter(all, change -> change.weight() > 0)));
        changes.clearChanges();
    }

    private void writeRecords(Iterator<ChangeBuffer.Change> selectedChanges) throws IOException {
        while (selectedChanges.hasNext()) {
            ChangeBuffer.Change change = selectedChanges.next();
            int keyLength = change.row().indexOf(KEY_TERMINATOR);
            byte[] key = change.row().substring(0, keyLength).getBytes(UTF_8);
            byte[] row = change.row().substring(keyLength + 1).getBytes(UTF_8);
            byte[] prefix =
                    ("{\"timestamp\":" + changesTimestamp + ",\"weight\":" + change.weight() + ",").getBytes(UTF_8);
            // The hash of Kafka's default partitioner.
            output.writeInt(Utils.toPositive(Utils.murmur2(keyLength == 0 ? row : key)));
            output.writeInt(key.length);
            output.write(key);
            output.writeInt(prefix.length + row.length + 1);
            output.write(prefix);
            output.write(row);
            output.write('}');
            recordCount++;
        }
    }
}
