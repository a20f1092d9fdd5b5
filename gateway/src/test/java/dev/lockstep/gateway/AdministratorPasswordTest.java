package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdministratorPasswordTest {
    private static final CatalogUser FIRST_USER =
            new CatalogUser(Gateway.SUPERUSER_NAME, ScramVerifier.fromPassword("first"), true, List.of());

    private final AdministratorPassword standbyPassword =
            new AdministratorPassword("standby", AdministratorPassword.getNonce(createCatalog(FIRST_USER)));

    @Test
    void restoresSuperuserOnlyWithoutReplacedNonce() {
        Catalog catalog = createCatalog(FIRST_USER.withSuperuser(false));

        assertThat(applyPassword(standbyPassword, catalog).superuser()).isFalse();
        assertThat(applyPassword(new AdministratorPassword("restored"), catalog).superuser())
                .isTrue();
    }

    @Test
    void givesNoPasswordToRecreatedUser() {
        Catalog catalog = createCatalog(CatalogUser.createWithNonce(Gateway.SUPERUSER_NAME));

        assertThat(applyPassword(standbyPassword, catalog).verifier()).isNull();
    }

    private static CatalogUser applyPassword(AdministratorPassword password, Catalog catalog) {
        return password.applyTo(catalog).findUser(Gateway.SUPERUSER_NAME);
    }

    private static Catalog createCatalog(CatalogUser user) {
        return Catalog.EMPTY.buildNextVersion().putUser(user).build();
    }
}
