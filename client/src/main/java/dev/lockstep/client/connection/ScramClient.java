package dev.lockstep.client.connection;

import com.ongres.scram.common.ClientFinalMessage;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The client side of SCRAM-SHA-256 (RFC 5802, RFC 7677). Thread-safe; all connections share the derived keys. */
final class ScramClient {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int NONCE_LENGTH = 24;
    private static final int MAX_ITERATION_COUNT = 1_000_000;

    private record KeyParameters(String salt, int iterationCount) {}

    private record Keys(byte[] clientKey, byte[] storedKey, byte[] serverKey) {}

    private final SecureRandom random = new SecureRandom();
    private final Map<KeyParameters, Keys> keysByParameters = new ConcurrentHashMap<>();
    private final String userName;
    private final String password;

    ScramClient(String userName, String password) {
        this.userName = userName;
        this.password = password;
    }

    private Keys deriveKeys(KeyParameters parameters) {
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM,
                StringPreparation.POSTGRESQL_PREPARATION,
                password.toCharArray(),
                Base64.getDecoder().decode(parameters.salt()),
                parameters.iterationCount());
        byte[] clientKey = ScramFunctions.clientKey(MECHANISM, saltedPassword);
        return new Keys(
                clientKey,
                ScramFunctions.storedKey(MECHANISM, clientKey),
                ScramFunctions.serverKey(MECHANISM, saltedPassword));
    }

    /** One connection's exchange. */
    final class Exchange {
        private final ClientFirstMessage firstMessage =
                new ClientFirstMessage("*", ScramFunctions.nonce(NONCE_LENGTH, random));
        private byte @Nullable [] expectedSignature;

        Message.Hello createHello(Message.Position seen) {
            return new Message.Hello(Message.PROTOCOL_VERSION, userName, firstMessage.toString(), seen);
        }

        /** Returns the reply to a server message, or null once the server has proved that it knows the credentials. */
        @Nullable
        String handleServerMessage(String message) {
            try {
                if (expectedSignature == null) {
                    return createFinalMessage(ServerFirstMessage.parseFrom(message, firstMessage.getClientNonce()));
                }
                if (MessageDigest.isEqual(
                        expectedSignature, ServerFinalMessage.parseFrom(message).getVerifier())) {
                    return null;
                }
                throw new LockstepException(
                        ErrorCode.AUTHENTICATION_FAILED, "the gateway's SCRAM signature is invalid");
            } catch (ScramParseException | IllegalArgumentException malformed) {
                throw new LockstepException(
                        ErrorCode.PROTOCOL_VIOLATION, "the gateway's SCRAM message is malformed", malformed);
            }
        }

        private String createFinalMessage(ServerFirstMessage challenge) {
            if (challenge.getIterationCount() > MAX_ITERATION_COUNT) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "SCRAM iterationCount=%d exceeds the limit of %d",
                        challenge.getIterationCount(),
                        MAX_ITERATION_COUNT);
            }
            Keys keys = keysByParameters.computeIfAbsent(
                    new KeyParameters(challenge.getSalt(), challenge.getIterationCount()),
                    ScramClient.this::deriveKeys);
            String transcript = ScramFunctions.authMessage(firstMessage, challenge, null);
            expectedSignature = ScramFunctions.serverSignature(MECHANISM, keys.serverKey(), transcript);
            byte[] proof = ScramFunctions.clientProof(
                    keys.clientKey(), ScramFunctions.clientSignature(MECHANISM, keys.storedKey(), transcript));
            return new ClientFinalMessage(firstMessage.getGs2Header(), null, challenge.getNonce(), proof).toString();
        }
    }
}
