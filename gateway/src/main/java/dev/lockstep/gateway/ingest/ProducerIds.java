package dev.lockstep.gateway.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.sequencer.ProducerList;
import java.net.URLEncoder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Producer ids belong to a user, so that nobody can read or disturb another user's sequence. The sequencers know them as
 * {@code NAME#NONCE/ID}, where the nonce tells the user from earlier ones of that name, or as {@code NAME/ID} without one.
 */
public final class ProducerIds {
    public static final int MAX_LENGTH = 256;

    private static final String HEX_DIGITS = "0123456789abcdef";
    private static final int NONCE_LENGTH = 2 * Long.BYTES;

    private ProducerIds() {}

    /** Returns the id under which the sequencers know a user's producer. */
    public static String qualify(CatalogUser user, String producerId) {
        checkLength("a producer id", producerId);
        return getUserPrefix(user) + producerId;
    }

    /** Returns the start of all qualified ids of a user. */
    public static String getUserPrefix(CatalogUser user) {
        String name = URLEncoder.encode(user.name(), UTF_8);
        return user.nonce() == CatalogUser.NO_NONCE
                ? name + "/"
                : name + "#" + HexFormat.of().toHexDigits(user.nonce()) + "/";
    }

    /** Returns prefixes that cover the producers of all users who have had this name. */
    public static List<String> listUserPrefixes(String userName, Function<String, ProducerList> lister) {
        String name = URLEncoder.encode(userName, UTF_8);
        return Stream.concat(Stream.of(name + "/"), findUserPrefixes(name + "#", NONCE_LENGTH, lister))
                .toList();
    }

    /** A list is truncated, so a long one is split by the next digit of the nonce. */
    private static Stream<String> findUserPrefixes(
            String prefix, int remainingDigitCount, Function<String, ProducerList> lister) {
        ProducerList producers = lister.apply(prefix);
        if (remainingDigitCount == 0
                || producers.count() == producers.lastSequences().size()) {
            return producers.lastSequences().keySet().stream()
                    .map(id -> id.substring(0, id.indexOf('/') + 1))
                    .distinct();
        }
        return HEX_DIGITS
                .chars()
                .boxed()
                .flatMap(
                        digit -> findUserPrefixes(prefix + Character.toString(digit), remainingDigitCount - 1, lister));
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
