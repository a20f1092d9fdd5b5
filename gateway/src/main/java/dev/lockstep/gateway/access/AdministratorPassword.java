package dev.lockstep.gateway.access;

import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The password with which the administrator logs in to a cluster whose catalog comes from an archive. */
public final class AdministratorPassword {
    private static final long ABSENT_NONCE = -1;

    private final String password;
    private final @Nullable Long replacedNonce;

    public AdministratorPassword(String password) {
        this(password, null);
    }

    /** @param replacedNonce unless null, only the password with this {@link #getNonce nonce} is replaced, so an ALTER USER ends {@code password} */
    public AdministratorPassword(String password, @Nullable Long replacedNonce) {
        this.password = password;
        this.replacedNonce = replacedNonce;
    }

    /** Returns a number that changes whenever a statement creates the administrator or sets its password. It is 0 in a new cluster. */
    public static long getNonce(Catalog catalog) {
        CatalogUser user = catalog.findUser(Gateway.SUPERUSER_NAME);
        return user == null ? ABSENT_NONCE : user.nonce() ^ user.passwordNonce();
    }

    /** Returns {@code catalog} at the same version, in which the administrator exists and has this password, unless that has ended. It becomes a superuser if it is new, or without {@code replacedNonce}. */
    public Catalog applyTo(Catalog catalog) {
        if (replacedNonce != null && replacedNonce != getNonce(catalog)) {
            return catalog;
        }
        CatalogUser user = Objects.requireNonNullElseGet(
                catalog.findUser(Gateway.SUPERUSER_NAME), () -> CatalogUser.createWithNonce(Gateway.SUPERUSER_NAME));
        // Keeping the salt and the nonces gives all gateways of a standby the same verifier, on which tokens depend.
        ScramVerifier archived = user.verifier();
        ScramVerifier verifier = archived == null
                ? ScramVerifier.fromPassword(password)
                : ScramVerifier.derive(password, archived.salt(), archived.iterationCount());
        CatalogUser administrator = new CatalogUser(
                user.name(),
                verifier,
                user.superuser() || replacedNonce == null || replacedNonce == ABSENT_NONCE,
                user.grants(),
                user.revokedTokens(),
                user.nonce(),
                user.passwordNonce(),
                user.revocationCount());
        return catalog.buildNextVersion().putUser(administrator).build().withVersion(catalog.getVersion());
    }
}
