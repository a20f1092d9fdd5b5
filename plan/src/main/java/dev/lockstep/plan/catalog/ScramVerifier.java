package dev.lockstep.plan.catalog;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a server stores to check a password by SCRAM-SHA-256 (RFC 7677). The password itself is never stored. */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int DEFAULT_ITERATION_COUNT = 4096;
    private static final int MAX_ITERATION_COUNT = 1_000_000;
    private static final int SALT_SIZE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();
    /** PostgreSQL's text form, which psql's {@code \password} sends in place of the password. */
    private static final Pattern TEXT_FORM = Pattern.compile(
            "SCRAM-SHA-256\\$([1-9]\\d{0,6}):((?:[A-Za-z0-9+/]{4})+(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

    /** Derives a verifier with a random salt, or decodes {@code password} if it is a verifier in text form. */
    public static ScramVerifier fromPassword(String password) {
        Matcher matcher = TEXT_FORM.matcher(password);
        if (!matcher.matches()) {
            return derive(password, ScramFunctions.salt(SALT_SIZE_BYTES, RANDOM), DEFAULT_ITERATION_COUNT);
        }
        int iterationCount = Integer.parseInt(matcher.group(1));
        if (iterationCount > MAX_ITERATION_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "SCRAM iterationCount=%d exceeds %d",
                    iterationCount,
                    MAX_ITERATION_COUNT);
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                iterationCount,
                decoder.decode(matcher.group(2)),
                decoder.decode(matcher.group(3)),
                decoder.decode(matcher.group(4)));
    }

    /** Derives the verifier of a nonempty password. */
    public static ScramVerifier derive(String password, byte[] salt, int iterationCount) {
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterationCount);
        byte[] storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword));
        return new ScramVerifier(iterationCount, salt, storedKey, ScramFunctions.serverKey(MECHANISM, saltedPassword));
    }

    /** Checks a password that arrived in clear text. This takes milliseconds by design. */
    public boolean matchesPassword(String password) {
        return !password.isEmpty()
                && MessageDigest.isEqual(storedKey, derive(password, salt, iterationCount).storedKey);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ScramVerifier verifier
                && iterationCount == verifier.iterationCount
                && Arrays.equals(salt, verifier.salt)
                && Arrays.equals(storedKey, verifier.storedKey)
                && Arrays.equals(serverKey, verifier.serverKey);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(salt);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(iterationCount)
                .writeBytes(salt)
                .writeBytes(storedKey)
                .writeBytes(serverKey);
    }

    static ScramVerifier readFrom(ByteReader reader) {
        return new ScramVerifier(reader.readVarintAsInt(), reader.readBytes(), reader.readBytes(), reader.readBytes());
    }
}
