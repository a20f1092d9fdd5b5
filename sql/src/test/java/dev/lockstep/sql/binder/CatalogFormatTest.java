package dev.lockstep.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.sql.TestCatalog;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogFormatTest {
    private static final String DEFINITIONS = """
            CREATE USER u;
            CREATE TABLE t (at timestamp) WITH (retention = '1 hour', retention_column = at);
            CREATE VIEW v AS SELECT at FROM t WHERE at < timestamptz '2026-01-01'""";

    /** {@link #DEFINITIONS}, without the WHERE, in catalog format 3. */
    private static final String FORMAT_3 =
            "A3gBY89ITUxJLdJnBgL2ksSknFR9QzVmRsYSRqbEEk5GRkYGRkYgxcDI8B8GgLyGu7cZmdhKi4EaSzmA"
                    + "qksZgICtLDO1XN9Ij5mJsQyhmwFqgECwq4+rc4hCYomCW5C/rwLQggPnVZiYAU93HvFfE4Ix";

    private final TestCatalog catalog = new TestCatalog("");

    @Test
    void readsFormat3() {
        Catalog decoded = CatalogCodec.decode(Base64.getDecoder().decode(FORMAT_3));

        assertThat(decoded.findUser("u").nonce()).isEqualTo(CatalogUser.NO_NONCE);
        assertThat(decoded.getTable("t").retention()).isEqualTo(new TableRetention(0, Duration.ofHours(1)));
        assertThat(((CatalogView) decoded.getRelation("v")).zone()).isNull();
        assertThat(CatalogCodec.decode(CatalogCodec.encode(decoded)).getRelations())
                .isEqualTo(decoded.getRelations());
    }

    /** As a session's zone, CET has daylight saving time; as an abbreviation, it has none. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "Europe/Rome", "CET", "-3.5", "GMT-2"})
    void storesTheZoneOfViewsAndRetentions(String zoneName) {
        SqlTimeZone zone = TimeZoneNames.getSessionZone(zoneName);
        catalog.execute(DEFINITIONS, zone);
        Catalog decoded = CatalogCodec.decode(CatalogCodec.encode(catalog.getCatalog()));

        assertThat(((CatalogView) decoded.getRelation("v")).zone()).isEqualTo(zone);
        assertThat(decoded.getTable("t").retention().zone()).isEqualTo(zone);
    }

    @Test
    void keepsTheNonceOfAUserUntilItIsDropped() {
        catalog.execute(DEFINITIONS);
        long nonce = getStoredNonce();
        catalog.execute("ALTER USER u PASSWORD 'password'; GRANT READ ON t TO u");
        assertThat(getStoredNonce()).isEqualTo(nonce).isNotEqualTo(CatalogUser.NO_NONCE);

        catalog.execute("DROP USER u; CREATE USER u");
        assertThat(getStoredNonce()).isNotIn(nonce, CatalogUser.NO_NONCE);
    }

    private long getStoredNonce() {
        return CatalogCodec.decode(CatalogCodec.encode(catalog.getCatalog()))
                .findUser("u")
                .nonce();
    }
}
