package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The change in one of Debezium's events.
 *
 * @param row the old row of a delete, or else the new one
 */
public record DebeziumChange(Operation operation, JsonNode row, byte @Nullable [] recordKey) {
    /** Stands for a large value that an update has not changed. */
    private static final String PLACEHOLDER = "__debezium_unavailable_value";
    /** The placeholder in columns of text and bytes, and as JSON in arrays of those, of integers and of UUIDs, and in an hstore. */
    private static final ImmutableSet<String> PLACEHOLDER_TEXTS = listPlaceholderTexts(PLACEHOLDER.getBytes(UTF_8));

    /** A snapshot's rows are inserts. */
    public enum Operation {
        INSERT,
        UPDATE,
        DELETE,
        TRUNCATE
    }

    public static DebeziumChange parseEvent(JsonNode event, byte @Nullable [] recordKey) {
        Operation operation = switch (event.path("op").asText()) {
            case "c", "r" -> Operation.INSERT;
            case "u" -> Operation.UPDATE;
            case "d" -> Operation.DELETE;
            case "t" -> Operation.TRUNCATE;
            default ->
                throw RecordDecoder.createError(
                        "a Debezium event needs \"op\" with c, r, u, d or t, but has op=%.100s", event.get("op"));
        };
        return new DebeziumChange(operation, event.path(operation == Operation.DELETE ? "before" : "after"), recordKey);
    }

    public void writeTo(RowWriter table) {
        table.checkFirstKey(recordKey);
        if (operation == Operation.TRUNCATE) {
            table.deleteAllRows();
        } else if (operation == Operation.DELETE) {
            table.deleteRow(row);
        } else if (!Iterables.any(row, DebeziumChange::isPlaceholder)) {
            table.insertRow(row);
        } else if (operation == Operation.UPDATE) {
            table.updateRow(row, DebeziumChange::isPlaceholder);
        } else {
            throw RecordDecoder.createError(
                    "a new row has %s instead of a value; the upstream table needs REPLICA IDENTITY FULL", PLACEHOLDER);
        }
    }

    private static boolean isPlaceholder(JsonNode value) {
        return value.isContainerNode()
                ? value.size() <= PLACEHOLDER.length() && PLACEHOLDER_TEXTS.contains(value.toString())
                : PLACEHOLDER_TEXTS.contains(value.textValue());
    }

    private static ImmutableSet<String> listPlaceholderTexts(byte[] bytes) {
        String hex = "\\x" + HexFormat.of().formatHex(bytes);
        return ImmutableSet.of(
                PLACEHOLDER,
                hex,
                "[\"%s\"]".formatted(PLACEHOLDER),
                "[\"\\%s\"]".formatted(hex),
                Arrays.toString(bytes).replace(" ", ""),
                "[\"%s\"]".formatted(UUID.nameUUIDFromBytes(bytes)),
                "{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER));
    }
}
