package dev.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.jooq.Field;
import org.jooq.impl.DSL;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the Java libraries that read the system catalogs. */
@Timeout(120)
final class JavaLibrariesTest {
    private final TestServer server = new TestServer();

    @Entity(name = "accounts")
    static class Account {
        @Id
        long id;

        BigDecimal balance;
    }

    @BeforeEach
    void createSchema() throws IOException {
        server.executeScript(CatalogClientsTest.readSchema());
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    private SessionFactory createValidatingFactory() {
        return new Configuration()
                .addAnnotatedClass(Account.class)
                .setProperty("hibernate.connection.url", server.getJdbcUrl())
                .setProperty("hibernate.connection.username", TestServer.USER_NAME)
                .setProperty("hibernate.connection.password", TestServer.PASSWORD)
                .setProperty("hibernate.hbm2ddl.auto", "validate")
                .buildSessionFactory();
    }

    @Test
    void hibernateValidatesTheSchema() {
        try (SessionFactory factory = createValidatingFactory()) {
            factory.inTransaction(session ->
                    assertThat(session.find(Account.class, 2L).balance).isEqualTo("20.00"));
        }
        server.executeScript(
                "DROP TABLE accounts CASCADE; CREATE TABLE accounts (id bigint PRIMARY KEY, balance text)");
        assertThatThrownBy(this::createValidatingFactory).hasMessageContaining("wrong column type");
    }

    @Test
    void jooqReadsThePrimaryKey() throws SQLException {
        try (Connection connection = server.connect("")) {
            assertThat(DSL.using(connection)
                            .meta()
                            .getTables("order")
                            .getFirst()
                            .getPrimaryKey()
                            .getFields())
                    .extracting(Field::getName)
                    .containsExactly("code", "line");
        }
    }

    @Test
    void jdbcReadsTypesAndPrivilegesAndPassesArrays() throws SQLException {
        server.executeScript("CREATE USER reader; GRANT SELECT ON accounts TO reader");
        try (Connection connection = server.connect("");
                PreparedStatement lookup =
                        connection.prepareStatement("SELECT id FROM accounts WHERE id = ANY(?) ORDER BY 1")) {
            DatabaseMetaData metadata = connection.getMetaData();
            lookup.setArray(1, connection.createArrayOf("int8", new Long[] {3L, null, 2L}));
            assertThat(TestServer.readRows(lookup.executeQuery())).containsExactly("2", "3");
            assertThat(TestServer.readRows(metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE"))
                    .contains("numeric|2", "_int8|2003");
            assertThat(TestServer.readRows(
                            metadata.getTablePrivileges(null, "public", "accounts"), "GRANTEE", "PRIVILEGE"))
                    .contains("reader|SELECT")
                    .doesNotContain("reader|INSERT");
            assertThat(TestServer.readRows(
                            metadata.getBestRowIdentifier(null, "public", "accounts", 0, true), "COLUMN_NAME"))
                    .containsExactly("id");
        }
    }
}
