package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Bytes;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The change in one of Debezium's events.
 *
 * @param oldRow an object if the event has one. It may have only the replica identity.
 * @param transactionId 0 if it is unknown
 * @param createdMicros when Debezium created the event, or 0 if it is unknown
 * @param streamPosition orders a change with the rows of snapshots, also after a replay. For PostgreSQL it is the LSN of the previous
 *     commit. Otherwise it is the time of a change's commit, or of a row's event.
 * @param timeMillis the time of a change's commit, or of a row's event
 * @param isInitialRow whether it is a row of a snapshot that is not incremental
 */
public record DebeziumChange(
        Operation operation,
        JsonNode oldRow,
        JsonNode newRow,
        byte @Nullable [] recordKey,
        long transactionId,
        long createdMicros,
        long streamPosition,
        long timeMillis,
        boolean isInitialRow) {
    /** Stands for a large value that an update has not changed. */
    static final String PLACEHOLDER = "__debezium_unavailable_value";
    /** The placeholder in columns of text and of bytes in any encoding, and as JSON in arrays of those, of integers, dates and UUIDs, and in an hstore. */
    private static final ImmutableSet<String> PLACEHOLDER_TEXTS = listPlaceholderTexts(PLACEHOLDER.getBytes(UTF_8));

    private static final Pattern PREVIOUS_COMMIT_LSN = Pattern.compile("\\[\"(\\d{1,18})\"");

    public enum Operation {
        /** A row of a snapshot. */
        READ,
        INSERT,
        UPDATE,
        /** The insert that follows the delete of an updated primary key. Like an update, it may lack unchanged values. */
        KEY_UPDATE,
        DELETE,
        TRUNCATE
    }

    public static DebeziumChange parseEvent(JsonNode event, byte @Nullable [] recordKey, boolean hasOldKey) {
        Operation operation = switch (event.path("op").asText()) {
            case "r" -> Operation.READ;
            case "c" -> hasOldKey ? Operation.KEY_UPDATE : Operation.INSERT;
            case "u" -> Operation.UPDATE;
            case "d" -> Operation.DELETE;
            case "t" -> Operation.TRUNCATE;
            default ->
                throw RecordDecoder.createError(
                        "a Debezium event needs \"op\" with c, r, u, d or t, but has op=%.100s", event.get("op"));
        };
        JsonNode source = event.path("source");
        long timeMillis =
                (operation == Operation.READ ? event : source).path("ts_ms").asLong();
        return new DebeziumChange(
                operation,
                event.path("before"),
                event.path("after"),
                recordKey,
                source.path("txId").asLong(),
                event.path("ts_us").asLong(),
                source.path("connector").asText().equals("postgresql") ? parsePreviousCommitLsn(source) : timeMillis,
                timeMillis,
                operation == Operation.READ && !source.path("snapshot").asText().equals("incremental"));
    }

    /** Returns the row whose key the change names. */
    public JsonNode getChangedRow() {
        return operation == Operation.DELETE ? oldRow : newRow;
    }

    private static long parsePreviousCommitLsn(JsonNode source) {
        Matcher matcher = PREVIOUS_COMMIT_LSN.matcher(source.path("sequence").asText());
        return matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : 0;
    }

    /** Returns whether a field of the new row stands for an unchanged value. */
    static boolean isPlaceholder(JsonNode value) {
        return value.isContainerNode()
                ? value.size() <= PLACEHOLDER.length() && PLACEHOLDER_TEXTS.contains(value.toString())
                : PLACEHOLDER_TEXTS.contains(value.textValue());
    }

    private static ImmutableSet<String> listPlaceholderTexts(byte[] bytes) {
        String hex = "\\x" + HexFormat.of().formatHex(bytes);
        String base64 = Base64.getEncoder().encodeToString(bytes);
        return ImmutableSet.of(
                PLACEHOLDER,
                base64,
                "[\"%s\"]".formatted(base64),
                Bytes.asList(bytes).stream()
                        .map(day -> "\"%s\"".formatted(LocalDate.ofEpochDay(day.longValue())))
                        .collect(Collectors.joining(",", "[", "]")),
                hex,
                "[\"%s\"]".formatted(PLACEHOLDER),
                "[\"\\%s\"]".formatted(hex),
                Arrays.toString(bytes).replace(" ", ""),
                "[\"%s\"]".formatted(UUID.nameUUIDFromBytes(bytes)),
                "{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER));
    }
}
