package dev.lockstep.gateway.access;

import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.util.Objects;

/** The password with which the administrator logs in to a cluster whose catalog comes from an archive. */
public final class AdministratorPassword {
    private final String password;

    public AdministratorPassword(String password) {
        this.password = password;
    }

    /** Returns {@code catalog} at the same version, in which the administrator exists, is a superuser and has this password. */
    public Catalog applyTo(Catalog catalog) {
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
                true,
                user.grants(),
                user.revokedTokens(),
                user.nonce(),
                user.passwordNonce(),
                user.revocationCount());
        return catalog.buildNextVersion().putUser(administrator).build().withVersion(catalog.getVersion());
    }
}
