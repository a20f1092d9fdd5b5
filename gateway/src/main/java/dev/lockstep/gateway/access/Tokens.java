package dev.lockstep.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogUser.RevokedToken;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Bearer tokens: {@code base64url(principal) "." base64url(HMAC-SHA-256)}. The key derives from the user's stored
 * verifier, so every gateway accepts a token without shared state, and a password change revokes all of them.
 */
public final class Tokens {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_REVOKED_TOKEN_COUNT = 10_000;
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final byte[] KEY_LABEL = "lockstep token".getBytes(UTF_8);

    private Tokens() {}

    public static String createToken(Principal principal, Catalog catalog) {
        byte[] payload = new ByteWriter()
                .writeVarint(FORMAT_VERSION)
                .writeString(principal.userName())
                .writeEnum(principal.scope())
                .writeList(principal.viewNames(), (name, writer) -> writer.writeString(name))
                .writeVarint(principal.expiryMillis())
                .toByteArray();
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        return encoder.encodeToString(payload) + "."
                + encoder.encodeToString(computeSignature(payload, principal.userName(), catalog));
    }

    /** Returns the token's principal, or throws AUTHENTICATION_FAILED. */
    public static Principal verifyToken(String token, Catalog catalog, long nowMillis) {
        Principal principal = decodeToken(token, catalog);
        principal.checkExpiry(nowMillis);
        if (Authenticator.requireUser(catalog, principal.userName())
                .revokedTokens()
                .contains(identifyToken(token, principal))) {
            throw createInvalidTokenError();
        }
        return principal;
    }

    /** Returns the next version of {@code catalog}, which refuses {@code token} and lists no expired token of its user. */
    public static Catalog revokeToken(String token, Catalog catalog, long nowMillis) {
        Principal principal = verifyToken(token, catalog, nowMillis);
        CatalogUser user = Authenticator.requireUser(catalog, principal.userName());
        List<RevokedToken> tokens = new ArrayList<>(user.revokedTokens());
        tokens.removeIf(revoked -> revoked.expiryMillis() <= nowMillis);
        if (tokens.size() >= MAX_REVOKED_TOKEN_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "user \"%s\" has reached maxRevokedTokenCount=%d; change the password to revoke all tokens",
                    user.name(),
                    MAX_REVOKED_TOKEN_COUNT);
        }
        tokens.add(identifyToken(token, principal));
        return catalog.buildNextVersion()
                .putUser(user.withRevokedTokens(tokens))
                .build();
    }

    private static RevokedToken identifyToken(String token, Principal principal) {
        byte[] signature = Base64.getUrlDecoder().decode(token.substring(token.indexOf('.') + 1));
        return new RevokedToken(Longs.fromByteArray(signature), principal.expiryMillis());
    }

    private static Principal decodeToken(String token, Catalog catalog) {
        int separatorIndex = token.indexOf('.');
        try {
            byte[] payload = Base64.getUrlDecoder().decode(token.substring(0, Math.max(0, separatorIndex)));
            byte[] signature = Base64.getUrlDecoder().decode(token.substring(separatorIndex + 1));
            ByteReader reader = new ByteReader(payload);
            reader.checkVersion("token", FORMAT_VERSION);
            Principal principal = new Principal(
                    reader.readString(),
                    reader.readEnum(Principal.Scope.class),
                    reader.readList(ByteReader::readString),
                    reader.readVarint());
            if (principal.scope() != Principal.Scope.PASSWORD
                    && MessageDigest.isEqual(signature, computeSignature(payload, principal.userName(), catalog))) {
                return principal;
            }
        } catch (IllegalArgumentException | LockstepException _) {
            throw createInvalidTokenError();
        }
        throw createInvalidTokenError();
    }

    private static byte[] computeSignature(byte[] payload, String userName, Catalog catalog) {
        ScramVerifier verifier = Authenticator.findVerifier(catalog, userName);
        if (verifier == null) {
            throw createInvalidTokenError();
        }
        return ScramFunctions.hmac(MECHANISM, ScramFunctions.hmac(MECHANISM, verifier.serverKey(), KEY_LABEL), payload);
    }

    private static LockstepException createInvalidTokenError() {
        return new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the token is invalid or revoked");
    }
}
