package dev.lockstep.gateway.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.net.URLEncoder;

/** Producer ids belong to a user, so that nobody can read or disturb another user's sequence. */
public final class ProducerIds {
    public static final int MAX_LENGTH = 256;

    private ProducerIds() {}

    /** Returns the id under which the sequencers know a user's producer. */
    public static String qualify(String userName, String producerId) {
        checkLength("a producer id", producerId);
        return getUserPrefix(userName) + producerId;
    }

    /** Returns the start of all qualified ids of a user. */
    public static String getUserPrefix(String userName) {
        return URLEncoder.encode(userName, UTF_8) + "/";
    }

    /** Throws unless value has a length that a producer id may have. */
    public static void checkLength(String parameterName, String value) {
        if (value.isEmpty() || value.length() > MAX_LENGTH) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s has 1 to %d characters, not %d",
                    parameterName,
                    MAX_LENGTH,
                    value.length());
        }
    }
}
