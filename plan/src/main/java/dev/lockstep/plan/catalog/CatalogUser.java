package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user.
 *
 * @param verifier null if the user has no password and so cannot log in
 * @param superuser whether the user holds every grant and manages users, sources and sinks
 * @param nonce a random value that distinguishes the user from earlier users of the same name; {@link #NO_NONCE} for a
 *     cluster's first user and for those that were stored before catalog format 4
 */
public record CatalogUser(
        String name,
        @Nullable ScramVerifier verifier,
        boolean superuser,
        List<Grant> grants,
        List<RevokedToken> revokedTokens,
        long nonce) {
    public static final long NO_NONCE = 0;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** A bearer token that is refused before its expiry, identified by the start of its signature. */
    public record RevokedToken(long signaturePrefix, long expiryMillis) {}

    public CatalogUser(String name, @Nullable ScramVerifier verifier, boolean superuser, List<Grant> grants) {
        this(name, verifier, superuser, grants, List.of(), NO_NONCE);
    }

    /** Returns a user with a new nonce, and without a password or grants. */
    public static CatalogUser createWithNonce(String name) {
        return new CatalogUser(name, null, false, List.of(), List.of(), RANDOM.nextLong(NO_NONCE + 1, Long.MAX_VALUE));
    }

    public CatalogUser withRevokedTokens(List<RevokedToken> tokens) {
        return new CatalogUser(name, verifier, superuser, grants, tokens, nonce);
    }

    public boolean hasGrant(Grant required) {
        return superuser || grants.stream().anyMatch(grant -> grant.implies(required));
    }

    public CatalogUser withGrants(List<Grant> newGrants) {
        return new CatalogUser(name, verifier, superuser, newGrants, revokedTokens, nonce);
    }

    void writeTo(ByteWriter writer) {
        writer.writeString(name)
                .writeNullable(verifier, ScramVerifier::writeTo)
                .writeBoolean(superuser)
                .writeList(grants, Grant::writeTo)
                .writeList(
                        revokedTokens,
                        (token, _) -> writer.writeLong(token.signaturePrefix).writeVarint(token.expiryMillis))
                .writeLong(nonce);
    }

    static CatalogUser readFrom(ByteReader reader, int formatVersion) {
        return new CatalogUser(
                reader.readString(),
                reader.readNullable(ScramVerifier::readFrom),
                reader.readBoolean(),
                reader.readList(Grant::readFrom),
                formatVersion < 3
                        ? List.of()
                        : reader.readList(_ -> new RevokedToken(reader.readLong(), reader.readVarint())),
                formatVersion < 4 ? NO_NONCE : reader.readLong());
    }
}
