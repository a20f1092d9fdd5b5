package dev.lockstep.query.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one SCRAM-SHA-256 exchange (RFC 5802, RFC 7677), without channel binding. Call
 * {@link #createServerFirst} and then {@link #createServerFinal}; the user is authenticated when the latter returns.
 * Neither blocks nor derives a key. An unknown user fails exactly as a wrong password does.
 */
public final class ScramExchange {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int NONCE_LENGTH = 24;
    private static final int SALT_SIZE_BYTES = 16;
    private static final int KEY_SIZE_BYTES = 32;
    private static final int MOCK_ITERATION_COUNT = 4096;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final byte[] MOCK_SECRET = ScramFunctions.salt(KEY_SIZE_BYTES, RANDOM);

    /** The user name inside the message is ignored, as in PostgreSQL, whose clients leave it empty. */
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+).*)");

    private static final Pattern CLIENT_FINAL = Pattern.compile("(?<body>.*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    private final String userName;
    private final ScramVerifier verifier;
    private String transcript = "";
    private @Nullable String expectedFinalPrefix;

    /** {@code verifier} is null if the user does not exist or has no password. */
    public ScramExchange(String userName, @Nullable ScramVerifier verifier) {
        this.userName = userName;
        this.verifier = verifier != null ? verifier : createMockVerifier(userName);
    }

    public String createServerFirst(String clientFirst) {
        Matcher fields = matchMessage(CLIENT_FIRST, clientFirst);
        String nonce = fields.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
        String serverFirst =
                "r=%s,s=%s,i=%s".formatted(nonce, encodeBase64(verifier.salt()), verifier.iterationCount());
        transcript = fields.group("bare") + "," + serverFirst + ",";
        expectedFinalPrefix =
                "c=%s,r=%s,".formatted(encodeBase64(fields.group("header").getBytes(UTF_8)), nonce);
        return serverFirst;
    }

    /** Throws AUTHENTICATION_FAILED unless the message proves knowledge of the password. */
    public String createServerFinal(String clientFinal) {
        Matcher fields = matchMessage(CLIENT_FINAL, clientFinal);
        String authMessage = transcript + fields.group("body");
        byte[] proof = Base64.getDecoder().decode(fields.group("proof"));
        if (expectedFinalPrefix == null
                || !clientFinal.startsWith(expectedFinalPrefix)
                || !ScramFunctions.verifyClientProof(MECHANISM, proof, verifier.storedKey(), authMessage)) {
            throw LockstepException.format(
                    ErrorCode.AUTHENTICATION_FAILED, "password authentication failed for user \"%s\"", userName);
        }
        return "v=" + encodeBase64(ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), authMessage));
    }

    /** The salt is a function of the name, so repeated attempts do not reveal that the user is unknown. */
    private static ScramVerifier createMockVerifier(String userName) {
        byte[] salt =
                Arrays.copyOf(ScramFunctions.hmac(MECHANISM, MOCK_SECRET, userName.getBytes(UTF_8)), SALT_SIZE_BYTES);
        byte[] key = ScramFunctions.salt(KEY_SIZE_BYTES, RANDOM);
        return new ScramVerifier(MOCK_ITERATION_COUNT, salt, key, key);
    }

    private static Matcher matchMessage(Pattern pattern, String message) {
        Matcher fields = pattern.matcher(message);
        if (!fields.matches()) {
            throw new LockstepException(ErrorCode.PROTOCOL_VIOLATION, "malformed SCRAM message");
        }
        return fields;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
