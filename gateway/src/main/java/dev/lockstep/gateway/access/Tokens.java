package dev.lockstep.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogUser.RevokedToken;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.query.Snapshot;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Bearer tokens: {@code base64url(principal) "." base64url(HMAC-SHA-256)}. The key derives from the user's stored
 * verifier and password nonce, so every gateway accepts a token without shared state, and a password change revokes all of them.
 * It also derives from the cluster secret, because backups hold the other two.
 */
public final class Tokens {
    private static final int FORMAT_VERSION = 2;
    private static final int MAX_REVOKED_TOKEN_COUNT = 10_000;
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final byte[] KEY_LABEL = "lockstep token".getBytes(UTF_8);
    private static final SecureRandom RANDOM = new SecureRandom();

    private Tokens() {}

    /** Returns the time by which tokens expire. The cluster's timestamps lag after an outage, and a gateway's clock may be slow. */
    public static long getExpiryClockMillis(Gateway gateway) {
        return Math.max(System.currentTimeMillis(), gateway.getSeenTimestamp());
    }

    public static String createToken(
            CatalogUser user, Principal.Scope scope, List<String> viewNames, long expiryMillis, SecretCipher secret) {
        byte[] payload = new ByteWriter()
                .writeVarint(FORMAT_VERSION)
                .writeString(user.name())
                .writeEnum(scope)
                .writeList(viewNames, (name, writer) -> writer.writeString(name))
                .writeVarint(expiryMillis)
                // The nonce is signed but never read. It lets equal requests' tokens be revoked separately.
                .writeLong(RANDOM.nextLong())
                .toByteArray();
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        return encoder.encodeToString(payload) + "." + encoder.encodeToString(computeSignature(payload, user, secret));
    }

    /** Returns the token's principal, or throws AUTHENTICATION_FAILED. */
    public static Principal verifyToken(String token, Catalog catalog, long nowMillis, SecretCipher secret) {
        Principal principal = decodeToken(token, catalog, secret);
        principal.checkCredentials(catalog, nowMillis);
        return principal;
    }

    /**
     * Returns the next version of the catalog of a strict snapshot, which refuses the token of {@code principal}. It omits
     * the user's revoked tokens that have expired by the snapshot's timestamp, and so for every gateway.
     */
    public static Catalog revokeToken(Principal principal, Snapshot strict) {
        Catalog catalog = strict.catalog();
        CatalogUser user = principal.checkCredentials(catalog, strict.timestamp());
        List<RevokedToken> tokens = new ArrayList<>(user.revokedTokens());
        tokens.removeIf(revoked -> revoked.expiryMillis() <= strict.timestamp());
        if (tokens.size() >= MAX_REVOKED_TOKEN_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user \"%s\" has reached maxRevokedTokenCount=%d; change the password to revoke all tokens",
                    user.name(),
                    MAX_REVOKED_TOKEN_COUNT);
        }
        tokens.add(requireNonNull(principal.token()));
        return catalog.buildNextVersion()
                .putUser(user.withRevokedTokens(tokens))
                .build();
    }

    private static Principal decodeToken(String token, Catalog catalog, SecretCipher secret) {
        int separatorIndex = token.indexOf('.');
        try {
            byte[] payload = Base64.getUrlDecoder().decode(token.substring(0, Math.max(0, separatorIndex)));
            byte[] signature = Base64.getUrlDecoder().decode(token.substring(separatorIndex + 1));
            ByteReader reader = new ByteReader(payload);
            reader.checkVersion("token", FORMAT_VERSION);
            CatalogUser user = Authenticator.requireUser(catalog, reader.readString());
            Principal.Scope scope = reader.readEnum(Principal.Scope.class);
            List<String> viewNames = reader.readList(ByteReader::readString);
            long expiryMillis = reader.readVarint();
            if (scope != Principal.Scope.PASSWORD
                    && MessageDigest.isEqual(signature, computeSignature(payload, user, secret))) {
                RevokedToken identity = new RevokedToken(Longs.fromByteArray(signature), expiryMillis);
                return new Principal(user, catalog.getVersion(), scope, viewNames, identity);
            }
        } catch (IllegalArgumentException | LockstepException _) {
            throw createInvalidTokenError();
        }
        throw createInvalidTokenError();
    }

    private static byte[] computeSignature(byte[] payload, CatalogUser user, SecretCipher secret) {
        ScramVerifier verifier = user.verifier();
        if (verifier == null) {
            throw createInvalidTokenError();
        }
        byte[] label = user.passwordNonce() == CatalogUser.NO_NONCE
                ? KEY_LABEL
                : Bytes.concat(KEY_LABEL, Longs.toByteArray(user.passwordNonce()));
        return ScramFunctions.hmac(
                MECHANISM, secret.deriveTokenKey(ScramFunctions.hmac(MECHANISM, verifier.serverKey(), label)), payload);
    }

    static LockstepException createInvalidTokenError() {
        return new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the token is invalid or revoked");
    }
}
