package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * Decodes the wire format of schema registries: a zero byte, the writer's schema id in 4 bytes, and one Avro datum. It walks the schema
 * itself, since Avro's datum readers bound neither the nesting nor the elements that a few bytes can declare.
 */
public final class AvroDecoder implements RecordDecoder {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private final IntFunction<Schema> schemaFinder;
    /** Weak keys are compared by identity. */
    private final Map<Schema, UnaryOperator<JsonNode>> conversions =
            new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

    /** By record schema, the decoded value that each field may have instead of NULL, or a missing node. */
    private final Map<Schema, List<JsonNode>> nullSubstitutes =
            new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

    private final boolean areNullsPreserved;
    private BinaryDecoder input = DecoderFactory.get().binaryDecoder(new byte[0], null);
    private int valueCount;

    /** Unless areNullsPreserved, the default of an optional field of Kafka Connect is an {@link AmbiguousValue}. */
    public AvroDecoder(IntFunction<Schema> schemaFinder, boolean areNullsPreserved) {
        this.areNullsPreserved = areNullsPreserved;
        this.schemaFinder = schemaFinder;
    }

    @Override
    public JsonNode decodeBytes(byte[] bytes) {
        if (bytes.length < HEADER_BYTES || bytes[0] != 0) {
            throw RecordDecoder.createError(
                    "invalid Avro: a record must start with a zero byte and a schema id of 4 bytes");
        }
        int schemaId = ByteBuffer.wrap(bytes).getInt(1);
        Schema schema = schemaFinder.apply(schemaId);
        input = DecoderFactory.get().binaryDecoder(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES, input);
        valueCount = 0;
        try {
            JsonNode value = readValue(schema, 0);
            if (!input.isEnd()) {
                throw new IOException("bytes follow the datum");
            }
            return value;
        } catch (IOException | AvroRuntimeException | UnsupportedOperationException failure) {
            throw RecordDecoder.createError(
                    "invalid Avro for schema id=%d: %s",
                    schemaId, failure instanceof EOFException ? "unexpected end of input" : failure.getMessage());
        }
    }

    @Override
    public boolean mayHaveDefault(byte[] bytes) {
        JsonNode record = decodeBytes(bytes);
        Schema schema = schemaFinder.apply(ByteBuffer.wrap(bytes).getInt(1));
        return schema.getType() != Schema.Type.RECORD
                || schema.getFields().stream()
                        .anyMatch(field -> field.hasDefaultValue()
                                ? decodeDefault(field).equals(record.path(field.name()))
                                : field.schema().getObjectProp("connect.default") != null);
    }

    @Override
    public int computeEncodingHash(byte[] bytes) {
        decodeBytes(bytes);
        return ByteBuffer.wrap(bytes).getInt(1);
    }

    private JsonNode readValue(Schema schema, int depth) throws IOException {
        if (schema.isUnion()) {
            return readValue(readElement(schema.getTypes()), depth);
        }
        if (depth > MAX_NESTING_DEPTH || ++valueCount > MAX_VALUE_COUNT) {
            throw new IOException("the datum exceeds the limit of %d levels or %d values"
                    .formatted(MAX_NESTING_DEPTH, MAX_VALUE_COUNT));
        }
        JsonNode value = switch (schema.getType()) {
            case NULL, UNION -> NODES.nullNode();
            case BOOLEAN -> NODES.booleanNode(input.readBoolean());
            case INT -> NODES.numberNode(input.readInt());
            case LONG -> NODES.numberNode(input.readLong());
            case FLOAT -> NODES.numberNode(input.readFloat());
            case DOUBLE -> NODES.numberNode(input.readDouble());
            case STRING -> NODES.textNode(readString());
            case BYTES -> NODES.binaryNode(readBytes(input.readLong()));
            case FIXED -> NODES.binaryNode(readBytes(schema.getFixedSize()));
            case ENUM -> NODES.textNode(readElement(schema.getEnumSymbols()));
            case RECORD -> readRecord(schema, depth + 1);
            case ARRAY -> readArray(schema.getElementType(), depth + 1);
            case MAP -> readMap(schema.getValueType(), depth + 1);
        };
        return (schema.hasProps() || value.isBinary()) && !value.isNull()
                ? conversions
                        .computeIfAbsent(schema, AvroDecoder::findConversion)
                        .apply(value)
                : value;
    }

    private static UnaryOperator<JsonNode> findConversion(Schema schema) {
        String logicalType = schema.getProp("logicalType");
        String typeName = logicalType != null && fitsType(logicalType, schema)
                ? logicalType
                : requireNonNullElse(schema.getProp("connect.name"), "");
        Object scale = schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters
                        && parameters.containsKey("scale")
                ? parameters.get("scale")
                : schema.getObjectProp("scale");
        Integer parsedScale = Ints.tryParse(Objects.toString(scale, "0"));
        if (parsedScale == null) {
            throw RecordDecoder.createError("the schema has scale=%s, which is not an integer", scale);
        }
        boolean isBinary = schema.getType() == Schema.Type.BYTES || schema.getType() == Schema.Type.FIXED;
        return requireNonNullElse(
                LogicalValues.findConversion(typeName, parsedScale, isBinary), UnaryOperator.identity());
    }

    /** Avro's specification ignores a logical type that is unknown, or annotates another type than its own. */
    private static boolean fitsType(String logicalType, Schema schema) {
        Schema.Type type = schema.getType();
        return switch (logicalType) {
            case "decimal" -> type == Schema.Type.BYTES || type == Schema.Type.FIXED;
            case "big-decimal" -> type == Schema.Type.BYTES;
            case "uuid" -> type == Schema.Type.FIXED && schema.getFixedSize() == 2 * Long.BYTES;
            case "duration" -> type == Schema.Type.FIXED && schema.getFixedSize() == 3 * Integer.BYTES;
            case "date", "time-millis" -> type == Schema.Type.INT;
            default ->
                type == Schema.Type.LONG && logicalType.matches("time-micros|(local-)?timestamp-(millis|micros|nanos)");
        };
    }

    private JsonNode readRecord(Schema schema, int depth) throws IOException {
        ObjectNode fields = NODES.objectNode();
        List<JsonNode> substitutes = nullSubstitutes.computeIfAbsent(schema, this::listNullSubstitutes);
        for (Schema.Field field : schema.getFields()) {
            JsonNode value = readValue(field.schema(), depth);
            if (value.isNull()
                    && field.schema().isUnion()
                    && field.schema().getTypes().stream()
                            .anyMatch(type -> NullArrayNode.lacksPlaceholder(
                                    type.getType().getName(), type.getProp("connect.name")))) {
                value = NullArrayNode.INSTANCE;
            }
            fields.set(
                    field.name(),
                    value.equals(substitutes.get(field.pos())) ? AmbiguousValue.markDefault(value) : value);
        }
        return fields;
    }

    private List<JsonNode> listNullSubstitutes(Schema record) {
        boolean mayReplaceNulls = !areNullsPreserved && record.getProp("connect.name") != null;
        return record.getFields().stream()
                .map(field -> mayReplaceNulls && field.schema().isNullable() && field.hasDefaultValue()
                        ? decodeDefault(field)
                        : NODES.missingNode())
                .toList();
    }

    /** Returns a missing node if the default is NULL. */
    private static JsonNode decodeDefault(Schema.Field field) {
        if (field.schema().isUnion() && field.schema().getTypes().getFirst().getType() == Schema.Type.NULL) {
            return NODES.missingNode();
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(new byte[HEADER_BYTES]);
        try {
            GenericData data = new GenericData();
            new GenericDatumWriter<>(field.schema(), data)
                    .write(data.getDefaultValue(field), EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException | RuntimeException failure) {
            throw RecordDecoder.createError(
                    "the schema has an invalid default for field \"%s\" (%s); if the converter writes no default for NULL, set nulls_preserved = true",
                    field.name(), failure.getMessage());
        }
        JsonNode value = new AvroDecoder(_ -> field.schema(), true).decodeBytes(bytes.toByteArray());
        return value.isNull() ? NODES.missingNode() : value;
    }

    private JsonNode readArray(Schema elementSchema, int depth) throws IOException {
        ArrayNode elements = NODES.arrayNode();
        for (long count = input.readArrayStart(); count > 0; count = count > 1 ? count - 1 : input.arrayNext()) {
            elements.add(readValue(elementSchema, depth));
        }
        return elements;
    }

    private JsonNode readMap(Schema valueSchema, int depth) throws IOException {
        ObjectNode entries = NODES.objectNode();
        for (long count = input.readMapStart(); count > 0; count = count > 1 ? count - 1 : input.mapNext()) {
            entries.set(readString(), readValue(valueSchema, depth));
        }
        return entries;
    }

    private <T> T readElement(List<T> choices) throws IOException {
        int index = input.readInt();
        if (index < 0 || index >= choices.size()) {
            throw new IOException(
                    "index=%d is not one of the %d choices of its union or enum".formatted(index, choices.size()));
        }
        return choices.get(index);
    }

    private String readString() throws IOException {
        byte[] bytes = readBytes(input.readLong());
        if (!Utf8.isWellFormed(bytes)) {
            throw new IOException("a string is not UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    private byte[] readBytes(long length) throws IOException {
        if (length < 0 || length > input.inputStream().available()) {
            throw new EOFException();
        }
        byte[] bytes = new byte[(int) length];
        input.readFixed(bytes);
        return bytes;
    }
}
