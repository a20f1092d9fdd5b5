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
 * @param passwordNonce a random value that is drawn whenever the password is set, or {@link #NO_NONCE}. Tokens depend on
 *     it, so that setting an earlier verifier again does not make them valid.
 * @param revocationCount the number of REVOKEs and losses of superuser status. It distinguishes these from a DROP, which also
 *     removes grants.
 */
public record CatalogUser(
        String name,
        @Nullable ScramVerifier verifier,
        boolean superuser,
        List<Grant> grants,
        List<RevokedToken> revokedTokens,
        long nonce,
        long passwordNonce,
        long revocationCount) {
    public static final long NO_NONCE = 0;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** A bearer token that is refused before its expiry, identified by the start of its signature. */
    public record RevokedToken(long signaturePrefix, long expiryMillis) {}

    public CatalogUser(String name, @Nullable ScramVerifier verifier, boolean superuser, List<Grant> grants) {
        this(name, verifier, superuser, grants, List.of(), NO_NONCE, NO_NONCE, 0);
    }

    /** Returns a user with a new nonce, and without a password or grants. */
    public static CatalogUser createWithNonce(String name) {
        return new CatalogUser(name, null, false, List.of(), List.of(), drawNonce(), NO_NONCE, 0);
    }

    private static long drawNonce() {
        return RANDOM.nextLong(NO_NONCE + 1, Long.MAX_VALUE);
    }

    /** Returns this user with a password, which revokes all its tokens. */
    public CatalogUser withVerifier(ScramVerifier newVerifier) {
        return new CatalogUser(name, newVerifier, superuser, grants, List.of(), nonce, drawNonce(), revocationCount);
    }

    public CatalogUser withSuperuser(boolean isSuperuser) {
        long newCount = revocationCount + (superuser && !isSuperuser ? 1 : 0);
        return new CatalogUser(name, verifier, isSuperuser, grants, revokedTokens, nonce, passwordNonce, newCount);
    }

    public CatalogUser withRevokedTokens(List<RevokedToken> tokens) {
        return new CatalogUser(name, verifier, superuser, grants, tokens, nonce, passwordNonce, revocationCount);
    }

    public boolean hasGrant(Grant required) {
        return superuser || grants.stream().anyMatch(grant -> grant.implies(required));
    }

    public CatalogUser withGrants(List<Grant> newGrants) {
        return new CatalogUser(
                name, verifier, superuser, newGrants, revokedTokens, nonce, passwordNonce, revocationCount);
    }

    /** Returns this user with the grants that a REVOKE leaves. */
    public CatalogUser withGrantsAfterRevocation(List<Grant> remainingGrants) {
        return new CatalogUser(
                name, verifier, superuser, remainingGrants, revokedTokens, nonce, passwordNonce, revocationCount + 1);
    }

    /** Nothing may follow the user in {@code writer}, because a {@code revocationCount} of 0 is omitted. */
    void writeTo(ByteWriter writer) {
        writer.writeString(name)
                .writeNullable(verifier, ScramVerifier::writeTo)
                .writeBoolean(superuser)
                .writeList(grants, Grant::writeTo)
                .writeList(
                        revokedTokens,
                        (token, _) -> writer.writeLong(token.signaturePrefix).writeVarint(token.expiryMillis))
                .writeLong(nonce)
                .writeLong(passwordNonce);
        if (revocationCount != 0) {
            writer.writeVarint(revocationCount);
        }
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
                formatVersion < 4 ? NO_NONCE : reader.readLong(),
                formatVersion < 4 ? NO_NONCE : reader.readLong(),
                formatVersion < 4 || !reader.hasRemaining() ? 0 : reader.readVarint());
    }
}
