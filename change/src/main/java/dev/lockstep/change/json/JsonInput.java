package dev.lockstep.change.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** The limits and errors of all JSON input. */
public final class JsonInput {
    private static final int MAX_NESTING_DEPTH = 16;
    private static final int MAX_NUMBER_LENGTH = 1100;
    private static final int MAX_STRING_LENGTH = 16 << 20;
    private static final int POOLED_BUFFER_COUNT = 256;

    private JsonInput() {}

    /** Returns a factory that pools buffers across threads, since a request may have a virtual thread of its own. */
    public static JsonFactory createFactory() {
        return JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_NESTING_DEPTH)
                        .maxNumberLength(MAX_NUMBER_LENGTH)
                        .maxStringLength(MAX_STRING_LENGTH)
                        .build())
                .recyclerPool(JsonRecyclerPools.newBoundedPool(POOLED_BUFFER_COUNT))
                .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
                .build();
    }

    /** Converts a syntax error or an exceeded limit of the parser. */
    public static LockstepException toLockstepException(JsonProcessingException failure) {
        ErrorCode code =
                failure instanceof StreamConstraintsException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_REQUEST;
        return new LockstepException(code, "invalid JSON: " + describeFailure(failure), failure);
    }

    /** Jackson's message for a truncated value describes its own configuration. */
    private static String describeFailure(JsonProcessingException failure) {
        return failure instanceof JsonEOFException ? "unexpected end of input" : failure.getOriginalMessage();
    }
}
