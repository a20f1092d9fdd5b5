package dev.lockstep.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.JsonOutput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedView;
import java.util.Arrays;

/** Rows as the elements of a JSON array, without the brackets: {@code {"weight":1,"row":[...]},...}. */
public final class JsonFeedFormat implements FeedFormat {
    public static final JsonFeedFormat INSTANCE = new JsonFeedFormat();

    private static final byte[] WEIGHT_PREFIX = "{\"weight\":".getBytes(UTF_8);
    private static final byte[] ROW_PREFIX = ",\"row\":".getBytes(UTF_8);

    private JsonFeedFormat() {}

    @Override
    public byte[] encodeRows(FeedView view, long timestamp, Batch rows, ValuePool pool) {
        ByteWriter writer = new ByteWriter(rows.getRowCount() * (24 + 12 * rows.getColumnCount()));
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            TextOutput.writeLong(rows.getWeight(rowIndex), writer.writeRaw(WEIGHT_PREFIX));
            JsonOutput.writeRow(rows, rowIndex, view.columns(), pool, writer.writeRaw(ROW_PREFIX));
            writer.writeByte('}').writeByte(',');
        }
        return Arrays.copyOf(writer.getArray(), writer.getSize() - 1);
    }
}
