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
        if (user.verifier() == null || !user.verifier().matchesPassword(password)) {
            user = user.withVerifier(ScramVerifier.fromPassword(password));
        }
        return catalog.buildNextVersion()
                .putUser(user.withSuperuser(true))
                .build()
                .withVersion(catalog.getVersion());
    }
}
