package dev.lockstep.verifier.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Conversions between the model and the JSON of the HTTP interface. */
public final class JsonText {
    static final ObjectMapper MAPPER = new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private JsonText() {}

    public static List<Change> parseTransaction(String line) throws IOException {
        List<Change> changes = new ArrayList<>();
        for (JsonNode change : MAPPER.readTree(line).required("changes")) {
            changes.add(new Change(
                    Change.Operation.valueOf(
                            Ascii.toUpperCase(change.required("op").asText())),
                    change.required("table").asText(),
                    parseValues(change.path("key")),
                    parseValues(change.path(change.has("row") ? "row" : "set")),
                    parseValues(change.path("add"))));
        }
        return changes;
    }

    /** Returns one line for each transaction. */
    public static byte[] formatTransactions(List<List<Change>> transactions) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator generator = MAPPER.createGenerator(output).setRootValueSeparator(null)) {
            for (List<Change> changes : transactions) {
                generator.writeStartObject();
                generator.writeArrayFieldStart("changes");
                for (Change change : changes) {
                    writeChange(generator, change);
                }
                generator.writeEndArray();
                generator.writeEndObject();
                generator.writeRaw('\n');
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toByteArray();
    }

    static Row parseRow(JsonNode values, List<Column> columns) {
        if (values.size() != columns.size()) {
            throw new IllegalStateException("row=%s does not have columnCount=%d".formatted(values, columns.size()));
        }
        return Row.parse(columns, index -> getText(values.get(index)));
    }

    static RequestException parseError(JsonNode reply, boolean isRetryable) {
        JsonNode error = reply.path("error");
        return new RequestException(
                error.path("code").asText(), error.path("message").asText(), isRetryable);
    }

    private static void writeChange(JsonGenerator generator, Change change) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("op", Ascii.toLowerCase(change.operation().name()));
        generator.writeStringField("table", change.table());
        writeValues(generator, "key", change.key());
        writeValues(generator, change.operation() == Change.Operation.INSERT ? "row" : "set", change.values());
        writeValues(generator, "add", change.increments());
        generator.writeEndObject();
    }

    private static void writeValues(JsonGenerator generator, String name, Map<String, String> values)
            throws IOException {
        if (values.isEmpty()) {
            return;
        }
        generator.writeObjectFieldStart(name);
        for (Map.Entry<String, String> entry : values.entrySet()) {
            generator.writeStringField(entry.getKey(), entry.getValue().equals(Column.NULL) ? null : entry.getValue());
        }
        generator.writeEndObject();
    }

    private static Map<String, String> parseValues(JsonNode object) {
        return object.propertyStream()
                .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, entry -> getText(entry.getValue())));
    }

    private static String getText(JsonNode value) {
        return value.isNull() ? Column.NULL : value.asText();
    }
}
