package dev.lockstep.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;

/** Converts segments of inserts, updates and deletes to the lines of {@code POST /v1/transactions}. One thread owns it. */
final class JsonLineEncoder {
    private static final byte[] LINE_START = "{\"changes\":[".getBytes(UTF_8);
    private static final byte[] LINE_END = "]}\n".getBytes(UTF_8);
    private static final byte[] NULL = "null".getBytes(UTF_8);

    /** The JSON of one shape: the text before each value, and last the text after all of them. */
    private record Template(List<byte[]> texts, List<DataType> types) {}

    private final IntFunction<TableDefinition> tablesById;
    private final Map<ChangeShape, Template> templates = new HashMap<>();
    private final ChangeList changes = new ChangeList();
    private final ColumnCodec codec = new ColumnCodec();
    private final ValuePool pool = new ValuePool();

    JsonLineEncoder(IntFunction<TableDefinition> tablesById) {
        this.tablesById = tablesById;
    }

    /** Writes a line for each transaction of one segment, or one line for the chunks of a transaction. */
    void writeLines(List<ChangeSegment> segments, ByteWriter writer) {
        int[] starts = segments.getFirst().appendTo(changes, codec, pool);
        for (ChangeSegment chunk : segments.subList(1, segments.size())) {
            starts[1] = chunk.appendTo(changes, codec, pool)[1];
        }
        int[] rows = changes.computeRows();
        for (int transaction = 1; transaction < starts.length; transaction++) {
            writer.writeRaw(LINE_START);
            for (int index = starts[transaction - 1]; index < starts[transaction]; index++) {
                if (index > starts[transaction - 1]) {
                    writer.writeByte(',');
                }
                writeChange(changes.getGroups().get(changes.getGroupIndex(index)), rows[index], writer);
            }
            writer.writeRaw(LINE_END);
        }
        changes.clear();
        pool.sweep();
    }

    private void writeChange(ChangeList.Group group, int row, ByteWriter writer) {
        Template template = templates.computeIfAbsent(group.shape(), this::createTemplate);
        for (int index = 0; index < template.types().size(); index++) {
            writer.writeRaw(template.texts().get(index));
            writeValue(group.words().getWord(index, row), template.types().get(index), writer);
        }
        writer.writeRaw(template.texts().getLast());
    }

    private void writeValue(long word, DataType type, ByteWriter writer) {
        if (word == Words.NULL) {
            writer.writeRaw(NULL);
        } else if (type.isInteger()) {
            TextOutput.write(word, type, pool, writer);
        } else {
            writer.writeByte('"')
                    .writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(TextOutput.format(word, type, pool)))
                    .writeByte('"');
        }
    }

    private Template createTemplate(ChangeShape shape) {
        if (shape.getKind().isInsert() && !shape.getSetColumns().isEmpty()) {
            // A gateway may commit a segment's lines at several timestamps, and the check of the tables knows only the
            // last.
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "--http-input needs a value for each column whose default is computed at the commit");
        }
        TableDefinition table = tablesById.apply(shape.getTableId());
        Template template = new Template(new ArrayList<>(), new ArrayList<>());
        String opening = "{\"op\":\"%s\",\"table\":%s"
                .formatted(shape.getKind().name().toLowerCase(Locale.ROOT), quoteName(table.name()));
        String previousField = "";
        for (int column : shape.getWordColumns(table)) {
            String field = getFieldName(shape, table, template.types().size());
            String separator = field.equals(previousField)
                    ? ","
                    : "%s,\"%s\":{".formatted(previousField.isEmpty() ? opening : "}", field);
            template.texts()
                    .add((separator + quoteName(table.columns().get(column).name()) + ":").getBytes(UTF_8));
            template.types().add(table.columns().get(column).type());
            previousField = field;
        }
        template.texts().add("}}".getBytes(UTF_8));
        return template;
    }

    private static String getFieldName(ChangeShape shape, TableDefinition table, int wordIndex) {
        if (shape.getKind().isInsert()) {
            return "row";
        }
        int valueIndex = wordIndex - table.primaryKey().size();
        if (valueIndex < 0) {
            return "key";
        }
        return valueIndex < shape.getSetColumns().size() ? "set" : "add";
    }

    private static String quoteName(String name) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + '"';
    }
}
