package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.lockstep.change.json.JsonInput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decodes JSON. Kafka Connect's {@code {"schema":...,"payload":...}} becomes its payload, with the schema's logical types converted. */
public final class JsonDecoder implements RecordDecoder {
    private static final JsonMapper MAPPER = createMapper();

    /** What precedes the payload in a record with the last schema. Most of a record is its schema, which is thus parsed once. */
    private byte[] schemaPrefix = new byte[0];

    private @Nullable UnaryOperator<JsonNode> schemaConversion;

    private final boolean areNullsPreserved;

    /** Unless areNullsPreserved, the default of an optional field is an {@link AmbiguousValue}, and a Debezium row needs a schema, which names those defaults. */
    public JsonDecoder(boolean areNullsPreserved) {
        this.areNullsPreserved = areNullsPreserved;
    }

    @Override
    public JsonNode decodeBytes(byte[] bytes) {
        int prefixLength = schemaPrefix.length;
        if (prefixLength > 0
                && bytes.length > prefixLength
                && bytes[bytes.length - 1] == '}'
                && Arrays.equals(bytes, 0, prefixLength, schemaPrefix, 0, prefixLength)) {
            return convertValue(schemaConversion, parseJson(bytes, prefixLength, bytes.length - prefixLength - 1));
        }
        JsonNode root = parseJson(bytes, 0, bytes.length);
        JsonNode schema = root.path("schema");
        if (root.size() != 2 || !root.has("payload") || !schema.path("type").isTextual()) {
            if (!areNullsPreserved && root.has("op") && root.path("after").isObject()) {
                throw RecordDecoder.createError(
                        "a Debezium event without a schema may have a column's default instead of NULL. Set replace.null.with.default=false"
                                + " on Kafka Connect's JSON converter. If all records were written that way, run ALTER SOURCE ... SET (nulls_preserved = true)");
            }
            return root;
        }
        schemaConversion = compileSchema(schema);
        schemaPrefix = ("{\"schema\":" + schema + ",\"payload\":").getBytes(UTF_8);
        return convertValue(schemaConversion, root.path("payload"));
    }

    @Override
    public boolean mayHaveDefault(byte[] bytes) {
        JsonNode root = parseJson(bytes, 0, bytes.length);
        JsonNode fields = root.path("schema").path("fields");
        JsonNode payload = root.path("payload");
        return !fields.isArray()
                || fields.valueStream()
                        .anyMatch(field -> field.path("default")
                                .equals(payload.path(field.path("field").asText())));
    }

    @Override
    public int computeEncodingHash(byte[] bytes) {
        JsonNode root = parseJson(bytes, 0, bytes.length);
        return root.path("schema").isObject() && root.has("payload")
                ? root.get("schema").toString().hashCode()
                : root.propertyStream()
                        .map(field -> field.getKey() + ":" + field.getValue().getNodeType())
                        .toList()
                        .hashCode();
    }

    static JsonNode parseJson(byte[] bytes, int offset, int length) {
        try (JsonParser parser = new SignedZeroParser(MAPPER.createParser(bytes, offset, length))) {
            return requireNonNullElse(MAPPER.readValue(parser, JsonNode.class), NullNode.getInstance());
        } catch (JsonProcessingException failure) {
            throw JsonInput.toLockstepException(failure);
        } catch (IOException | NumberFormatException failure) {
            throw RecordDecoder.createError("invalid JSON: %s", failure.getMessage());
        }
    }

    private static JsonMapper createMapper() {
        JsonFactory factory = JsonInput.createFactory();
        factory.setStreamReadConstraints(factory.streamReadConstraints()
                .rebuild()
                .maxNestingDepth(MAX_NESTING_DEPTH)
                .maxTokenCount(2L * MAX_VALUE_COUNT)
                .build());
        return JsonMapper.builder(factory)
                .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .build();
    }

    /** Returns null if the values of schema need no conversion. Containers are converted in place. */
    private @Nullable UnaryOperator<JsonNode> compileSchema(JsonNode schema) {
        UnaryOperator<JsonNode> conversion = compileType(schema);
        if (areNullsPreserved || !schema.path("optional").asBoolean() || !schema.hasNonNull("default")) {
            return conversion;
        }
        JsonNode defaultValue = schema.get("default");
        return value ->
                value.equals(defaultValue) ? AmbiguousValue.markDefault(value) : convertValue(conversion, value);
    }

    private @Nullable UnaryOperator<JsonNode> compileType(JsonNode schema) {
        UnaryOperator<JsonNode> logical = LogicalValues.findConversion(
                schema.path("name").asText(),
                schema.path("parameters").path("scale").asInt(),
                schema.path("type").asText().equals("bytes"));
        if (logical != null) {
            return logical;
        }
        JsonNode elementSchema = schema.has("items") ? schema.get("items") : schema.get("values");
        return elementSchema == null ? compileFields(schema.path("fields")) : compileElements(elementSchema);
    }

    private @Nullable UnaryOperator<JsonNode> compileFields(JsonNode fields) {
        Map<String, UnaryOperator<JsonNode>> conversions = new HashMap<>();
        Set<String> arrayNames = new HashSet<>();
        for (JsonNode field : fields) {
            if (NullArrayNode.lacksPlaceholder(
                    field.path("type").asText(), field.path("name").asText())) {
                arrayNames.add(field.path("field").asText());
            }
            UnaryOperator<JsonNode> conversion = compileSchema(field);
            if (conversion != null) {
                conversions.put(field.path("field").asText(), conversion);
            }
        }
        return conversions.isEmpty() && arrayNames.isEmpty()
                ? null
                : value -> {
                    value.properties()
                            .forEach(field -> field.setValue(
                                    field.getValue().isNull() && arrayNames.contains(field.getKey())
                                            ? NullArrayNode.INSTANCE
                                            : convertValue(conversions.get(field.getKey()), field.getValue())));
                    return value;
                };
    }

    private @Nullable UnaryOperator<JsonNode> compileElements(JsonNode elementSchema) {
        UnaryOperator<JsonNode> conversion = compileSchema(elementSchema);
        return conversion == null
                ? null
                : value -> {
                    for (int index = 0; value instanceof ArrayNode array && index < array.size(); index++) {
                        array.set(index, convertValue(conversion, array.get(index)));
                    }
                    value.properties().forEach(entry -> entry.setValue(convertValue(conversion, entry.getValue())));
                    return value;
                };
    }

    private static JsonNode convertValue(@Nullable UnaryOperator<JsonNode> conversion, JsonNode value) {
        return conversion == null || value.isNull() ? value : conversion.apply(value);
    }
}
