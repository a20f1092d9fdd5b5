package dev.lockstep.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
    private static final int MAX_NESTING_DEPTH = 16;
    private static final int MAX_NUMBER_LENGTH = 1100;
    private static final int MAX_STRING_LENGTH = 16 << 20;

    /** Pools buffers across threads, because each request has a virtual thread of its own. */
    public static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNumberLength(MAX_NUMBER_LENGTH)
                    .maxStringLength(MAX_STRING_LENGTH)
                    .build())
            .recyclerPool(JsonRecyclerPools.newBoundedPool(256))
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .build();

    public static final ObjectMapper MAPPER = JsonMapper.builder(FACTORY)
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

    /** Converts a syntax error or an exceeded limit of the parser. */
    public static LockstepException toLockstepException(JsonProcessingException failure) {
        ErrorCode code =
                failure instanceof StreamConstraintsException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_REQUEST;
        return new LockstepException(code, "invalid JSON: " + failure.getOriginalMessage(), failure);
    }
}
