package dev.lockstep.gateway.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.change.json.JsonInput;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** The shared JSON configuration and the encodings that several endpoints use. */
public final class JsonSupport {
    public static final ObjectMapper MAPPER = JsonMapper.builder(JsonInput.createFactory())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private JsonSupport() {}

    public static void writeAscii(String text, ByteWriter writer) {
        writer.writeRaw(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    public static byte[] encodeValue(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public static ObjectNode describeError(ErrorCode code, String message) {
        return MAPPER.createObjectNode().put("code", code.getWireName()).put("message", message);
    }

    /** Returns {@code {"error":{"code":...,"message":...}}}. */
    public static byte[] encodeFailure(LockstepException failure) {
        return encodeValue(Map.of("error", describeError(failure.getCode(), failure.getMessage())));
    }

    /** Returns {@code {"columns":[names],"types":[SQL types]}}. */
    public static ObjectNode describeColumns(List<Column> columns) {
        ObjectNode schema = MAPPER.createObjectNode();
        ArrayNode names = schema.putArray("columns");
        ArrayNode types = schema.putArray("types");
        for (Column column : columns) {
            names.add(column.name());
            types.add(column.type().toString());
        }
        return schema;
    }
}
