package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user.
 *
 * @param verifier null if the user has no password and so cannot log in
 * @param superuser whether the user holds every grant and manages users, sources and sinks
 */
public record CatalogUser(
        String name,
        @Nullable ScramVerifier verifier,
        boolean superuser,
        List<Grant> grants,
        List<RevokedToken> revokedTokens) {
    /** A bearer token that is refused before its expiry, identified by the start of its signature. */
    public record RevokedToken(long signaturePrefix, long expiryMillis) {}

    public CatalogUser(String name, @Nullable ScramVerifier verifier, boolean superuser, List<Grant> grants) {
        this(name, verifier, superuser, grants, List.of());
    }

    public CatalogUser withRevokedTokens(List<RevokedToken> tokens) {
        return new CatalogUser(name, verifier, superuser, grants, tokens);
    }

    public boolean hasGrant(Grant required) {
        return superuser || grants.stream().anyMatch(grant -> grant.implies(required));
    }

    public CatalogUser withGrants(List<Grant> newGrants) {
        return new CatalogUser(name, verifier, superuser, newGrants, revokedTokens);
    }

    void writeTo(ByteWriter writer) {
        writer.writeString(name)
                .writeNullable(verifier, ScramVerifier::writeTo)
                .writeBoolean(superuser)
                .writeList(grants, Grant::writeTo)
                .writeList(
                        revokedTokens,
                        (token, _) -> writer.writeLong(token.signaturePrefix).writeVarint(token.expiryMillis));
    }

    static CatalogUser readFrom(ByteReader reader, int formatVersion) {
        return new CatalogUser(
                reader.readString(),
                reader.readNullable(ScramVerifier::readFrom),
                reader.readBoolean(),
                reader.readList(Grant::readFrom),
                formatVersion < 3
                        ? List.of()
                        : reader.readList(_ -> new RevokedToken(reader.readLong(), reader.readVarint())));
    }
}
