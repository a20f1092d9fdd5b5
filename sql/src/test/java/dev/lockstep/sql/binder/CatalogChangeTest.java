package dev.lockstep.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.TableRetention;
import dev.lockstep.sql.TestCatalog;
import dev.lockstep.sql.statement.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogChangeTest {
    private final TestCatalog catalog = new TestCatalog("""
            CREATE USER root SUPERUSER PASSWORD 'root password';
            CREATE USER alice PASSWORD 'alice password';
            CREATE TABLE events (id int PRIMARY KEY, at timestamptz DEFAULT now()) WITH (retention = '2 days', retention_column = at);
            CREATE VIEW recent AS SELECT id, sum(id) OVER (ORDER BY id RANGE 1 PRECEDING) AS s, lag(id) OVER (ORDER BY at) FROM events;
            CREATE MATERIALIZED VIEW summary WITH (history_retention = '1 hour') AS
                SELECT a.id, string_agg(b.s::text, ',' ORDER BY b.id) FROM recent a FULL JOIN recent b USING (id) GROUP BY ROLLUP (1)
                UNION ALL (VALUES (1, 'x')) LIMIT 5;
            CREATE SINK downstream FROM summary INTO postgres WITH (host = localhost, database = d, user = u, password = 'sink password')""");

    @Test
    void listsNoTableOfTheConnectorsInTheSystemCatalogs() {
        Statement.Select tables = (Statement.Select)
                catalog.bind("SELECT name FROM lockstep.relations").statement();

        assertThat(catalog.getCatalog().findRelation("lockstep.connectors")).isNotNull();
        assertThat(tables.plan().toString()).contains("summary").doesNotContain("lockstep.connectors");
    }

    @Test
    void encodesAndDecodesEveryObject() {
        catalog.execute("GRANT READ ON ALL TABLES TO alice");
        Catalog original = catalog.getCatalog();
        byte[] bytes = CatalogCodec.encode(original);
        Catalog decoded = CatalogCodec.decode(bytes);

        assertThat(decoded.getRelations()).isEqualTo(original.getRelations());
        assertThat(decoded.getConnectors()).isEqualTo(original.getConnectors());
        assertThat(decoded.findUser("alice").verifier().matchesPassword("alice password"))
                .isTrue();
        assertThat(decoded.findUser("alice").verifier().matchesPassword("root password"))
                .isFalse();
        assertThat(CatalogCodec.encode(decoded)).isEqualTo(bytes);
    }

    @Test
    void keepsTheVersionThatCreatedEachRelation() {
        long baseVersion = catalog.getCatalog().getVersion();
        catalog.execute("CREATE TABLE first (id int); CREATE TABLE second (id int)");
        catalog.execute("ALTER MATERIALIZED VIEW summary SET (history_retention = '1 hour')");
        Catalog decoded =
                CatalogCodec.decode(CatalogCodec.encode(catalog.getCatalog().withVersion(baseVersion + 1)));

        assertThat(decoded.getCreationVersion(decoded.getRelation("second").id()))
                .isEqualTo(baseVersion + 1);
        assertThat(decoded.getCreationVersion(decoded.getRelation("summary").id()))
                .isBetween(1L, baseVersion);
    }

    @Test
    void detectsCorruptedCatalog() {
        byte[] bytes = CatalogCodec.encode(catalog.getCatalog());
        bytes[bytes.length / 2] ^= 1;
        assertThatThrownBy(() -> CatalogCodec.decode(bytes)).hasMessageContaining("checksum");
    }

    @Test
    void dropsDependentsOnlyWithCascadeAndNeverReusesIds() {
        assertThatThrownBy(() -> catalog.execute("DROP TABLE events"))
                .hasMessageContaining("view \"recent\" depends on it");
        int nextId = catalog.getCatalog().getNextId();
        catalog.execute("DROP TABLE events CASCADE; DROP VIEW IF EXISTS recent; CREATE TABLE events (id int)");

        assertThat(catalog.getCatalog().getRelations())
                .filteredOn(relation -> !relation.name().startsWith("lockstep."))
                .extracting(CatalogRelation::id)
                .containsExactly(nextId);
        assertThat(catalog.getCatalog().getConnectors()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            CREATE SOURCE s FROM kafka WITH (topic = t) => needs INTO
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, format = json) => set atomicity = record
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = 'a,b') => must be one name
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, format = avro, atomicity = record) => must be given together
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, schema_registry_url = 'http://u:secret@h') => without credentials
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, sslcert = secret) => must be given together
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', format = json, envelope = debezium, transaction_topic = 'p.transaction', topic = 'routed') => PREFIX.SCHEMA.TABLE
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', format = json, envelope = debezium, transaction_topic = 'p.transaction', topic = 'p.s.a,p.s.b') => one topic for each table
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', format = json, envelope = debezium, transaction_topic = 'p.transaction', topic = 'p.s.a', on_error = reject) => only whole transactions
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, start_offsets = '0:1,commit=1:1:0:1') => only with transaction_topic
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, start_offsets = '0:1,commit=1:1') => a list of partition:offset
            CREATE SOURCE s FROM kafka INTO events WITH (topic = t) => "bootstrap_servers" is required
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'secret') => a list of host:port
            CREATE SOURCE s FROM kafka INTO events WITH (bootstrap_servers = 'a:1', topic = t, on_error = secret) => one of stop, reject
            CREATE SOURCE s FROM postgres INTO events WITH (host = h, database = d, user = u) => "publication" is required
            CREATE SINK s FROM summary INTO postgres WITH (host = 'h/d?password=secret') => one host name
            CREATE SINK s FROM summary INTO postgres WITH (host = h, port = 65536) => must be in [1, 65535]
            CREATE SINK s FROM summary INTO postgres WITH (host = h, database = d, user = u, pasword = secret) => "pasword"
            DELETE FROM lockstep.source_positions => read-only
            DROP TABLE lockstep.connectors => read-only
            """)
    void refusesInvalidConnectorStatement(String text, String expectedMessage) {
        assertThatThrownBy(() -> catalog.execute(text))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("secret");
    }

    @Test
    void altersAndResetsRetention() {
        catalog.execute(
                "ALTER TABLE events SET (retention = '90 minutes'); ALTER MATERIALIZED VIEW summary RESET (history_retention)");
        assertThat(catalog.getCatalog().getTable("events").retention())
                .isEqualTo(new TableRetention(1, Duration.ofMinutes(90)));
        assertThat(catalog.getCatalog().getMaterializedView("summary").historyRetention())
                .isEqualTo(CatalogView.DEFAULT_HISTORY_RETENTION);

        catalog.execute("ALTER TABLE events RESET (retention)");
        assertThat(catalog.getCatalog().getTable("events").retention()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            SELECT * FROM recent => READ ON recent
            SELECT (SELECT count(*) FROM events) => READ ON ALL TABLES
            COPY (SUBSCRIBE summary) TO STDOUT => READ ON summary
            EXPLAIN summary => READ ON summary
            TRUNCATE events => WRITE ON events
            ALTER TABLE events RESET (retention) => ADMIN ON events
            GRANT READ ON events TO root => ADMIN ON events
            CREATE VIEW v AS SELECT 1 => ADMIN ON ALL TABLES
            """)
    void requiresGrant(String text, String grant) {
        assertThatThrownBy(() -> runAsAlice(text)).hasMessageStartingWith("permission denied");
        catalog.execute("GRANT " + grant + " TO alice");
        runAsAlice(text);
        catalog.execute("REVOKE " + grant + " FROM alice");
        assertThatThrownBy(() -> runAsAlice(text)).hasMessageStartingWith("permission denied");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE USER bob",
                "ALTER USER alice SUPERUSER",
                "ALTER USER root PASSWORD 'x'",
                "DROP USER alice",
                "DROP SINK downstream",
                "DROP TABLE events CASCADE"
            })
    void requiresSuperuser(String text) {
        catalog.execute("GRANT ADMIN ON ALL TABLES TO alice");
        runAsAlice("ALTER USER alice PASSWORD 'new password'");
        assertThatThrownBy(() -> runAsAlice(text)).hasMessageContaining("not a superuser");
    }

    @Test
    void acceptsExpressionIndexesAndMaintenanceWithoutChange() {
        Catalog before = catalog.getCatalog();
        catalog.execute("CREATE INDEX ON events ((at IS NULL) DESC); ANALYZE events");
        assertThat(catalog.getCatalog()).isSameAs(before);
    }

    @Test
    void keepsLastSuperuser() {
        assertThatThrownBy(() -> catalog.execute("DROP USER root")).hasMessageContaining("last superuser");
    }

    @Test
    void refusesRevokeThatBroaderGrantOverrides() {
        catalog.execute("GRANT READ ON ALL TABLES TO alice");
        assertThatThrownBy(() -> catalog.execute("REVOKE READ ON events FROM alice"))
                .hasMessageContaining("ALL TABLES");
    }

    private void runAsAlice(String text) {
        catalog.bind(text)
                .checkAccess(catalog.getCatalog(), catalog.getCatalog().findUser("alice"));
    }
}
