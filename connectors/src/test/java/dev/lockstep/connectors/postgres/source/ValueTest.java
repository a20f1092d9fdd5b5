package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lockstep.core.ErrorCode;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ValueTest extends MirrorFixture {
    @Test
    void copiesValuesWithTheirMeaning() throws Exception {
        String insert = """
                INSERT INTO $t VALUES ('%s', 'DE', 0.1, 1.2345678, 0.1::float8 + 0.2, 12.5, 'open', 'infinity', '-infinity',
                    E'\\\\N\\t\\n\\r\\b\\f\\013é', '\\x00ff')""";
        executeUpstream("""
                ALTER DATABASE $t SET extra_float_digits = 0; ALTER DATABASE $t SET bytea_output = escape;
                ALTER DATABASE $t SET DateStyle = 'SQL, DMY';
                CREATE DOMAIN amount AS numeric(12,2); CREATE DOMAIN balance AS amount; CREATE DOMAIN country AS char(3);
                CREATE TYPE status AS ENUM ('open');
                CREATE TABLE $t (bic char(11) PRIMARY KEY, a country, b real, c real, d float8, e balance, f status, g date,
                    h timestamptz, i text, j bytea)""", insert.formatted("COPIED"));
        executeLocally("""
                CREATE TABLE $t (bic text PRIMARY KEY, a varchar(2), b float8, c float8, d float8, e numeric(12,2), f text, g date,
                    h timestamptz, i text, j text)""");
        String values =
                "|DE|0.10000000149011612|1.2345677614212036|0.30000000000000004|12.50|open|infinity|-infinity|\\N\t\n\r\b\f\013é|\\x00ff";

        createSource();
        waitForRows("TABLE $t", List.of("COPIED" + values));
        executeUpstream(insert.formatted("UNCRITMM"), "DELETE FROM $t WHERE bic = 'COPIED'");

        waitForRows("TABLE $t", List.of("UNCRITMM" + values));
    }

    @Test
    void turnsAnUnrepresentableValueIntoAnErrorInItsCell() throws Exception {
        executeUpstream(
                "CREATE TABLE $t (id int PRIMARY KEY, amount numeric(9,0), small bigint, body text)",
                "INSERT INTO $t VALUES (1, 'NaN', 1, %s), (2, 2, 2, '')".formatted(TOASTED_VALUE));
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, amount numeric(9,0), small smallint NOT NULL, body text)");
        createSource();
        List<String> totals = subscribeToTotal();
        waitForRows("SELECT amount FROM $t WHERE id = 2", List.of("2"));

        executeUpstream("INSERT INTO $t VALUES (3, 3, 99999, ''), (4, 4, NULL, ''), (5, 5, 5, repeat('x', 5000000))");

        waitForRows("SELECT count(*) FROM $t", List.of("5"));
        for (String query : List.of(
                "TABLE $t_total",
                "SELECT small FROM $t WHERE id = 3",
                "SELECT small FROM $t WHERE id = 4",
                "SELECT body FROM $t WHERE id = 5")) {
            assertRefused(query, ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);
        }
        executeUpstream("UPDATE $t SET amount = id, small = id; UPDATE $t SET body = '' WHERE id = 5");
        waitForEquality();
        waitUntil(() -> assertThat(totals).containsExactly("15"));
        waitForState("running", "null");
    }

    @Test
    void copiesARetypedColumnAgainOnceItsValuesFit() throws Exception {
        executeUpstream(
                "CREATE TABLE $t (id int PRIMARY KEY, amount int, name varchar(9)); INSERT INTO $t VALUES (1, 5, 'a')");
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, amount int, name text)");
        createSource();
        waitForStreaming();

        executeUpstream("ALTER TABLE $t ALTER name TYPE text");
        assertEqualityAtMarker(101);
        executeUpstream("ALTER TABLE $t ALTER amount TYPE bigint USING amount * 100");
        assertEqualityAtMarker(102);
        executeUpstream("ALTER TABLE $t ALTER amount TYPE numeric USING amount / 3.0");

        waitForState("failed", "has values in column \"amount\"");
        assertUnavailable("TABLE $t");
    }

    @Test
    void appliesAnUpdateOfARowThatHasExpired() throws Exception {
        String definition = "CREATE TABLE $t (id int PRIMARY KEY, updated_at timestamptz, body text)";
        executeUpstream(
                definition,
                "INSERT INTO $t VALUES (1, '2001-01-01', 'short'), (2, '2001-01-01', %1$s), (3, now(), %1$s)"
                        .formatted(TOASTED_VALUE));
        executeLocally(definition + " WITH (retention_column = updated_at, retention = '1 day')");
        createSource();
        waitForRows("SELECT id FROM $t", List.of("3"));
        List<String> slots = listSlots();

        executeUpstream("UPDATE $t SET updated_at = CASE id WHEN 2 THEN '2002-01-01' ELSE now() END");
        waitForRows("TABLE $t", queryUpstream("SELECT * FROM $t WHERE id <> 2"));
        assertThat(listSlots()).isEqualTo(slots);

        executeUpstream("UPDATE $t SET updated_at = now()");
        waitForEquality();
    }

    @ParameterizedTest
    @ValueSource(strings = {"RESET (retention, retention_column)", "SET (retention = '36500 days')"})
    void copiesExpiredRowsAgainWhenTheRetentionKeepsThem(String change) throws Exception {
        String definition = "CREATE TABLE $t (id int PRIMARY KEY, updated_at timestamptz)";
        executeUpstream(definition, "INSERT INTO $t VALUES (1, '2001-01-01'), (2, now())");
        executeLocally(definition + " WITH (retention_column = updated_at, retention = '1 day')");
        createSource();
        waitForRows("SELECT id FROM $t", List.of("2"));

        executeLocally("ALTER TABLE $t " + change);

        waitForEquality();
    }

    @Test
    void skipsTheLargeValuesOfColumnsThatAreNotCopied() throws Exception {
        executeUpstream("CREATE TABLE $t (id int PRIMARY KEY, attachment text, body text, amount int)");
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, body text, amount int)");
        createSource();
        waitForRows("TABLE $t", List.of());

        // The reconnection starts a new thread.
        executeWhileDisconnected("INSERT INTO $t VALUES (1, repeat(md5(''), 4000000), 'text', 5)");

        waitForRows("TABLE $t", List.of("1|text|5"));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> thread.getName().equals("connector-" + name))
                .isNotEmpty()
                .allSatisfy(thread -> assertThat(threads.getThreadAllocatedBytes(thread.threadId()))
                        .isLessThan(128_000_000));
    }

    @Test
    void stopsAtARowWhoseCopiedValuesAreTooLarge() throws Exception {
        createTables(
                "CREATE TABLE $t (a text, b text, c text, d text, e text, f text, g text, h text, i text)",
                "INSERT INTO $t VALUES ('a')");
        createSource();
        waitForRows("SELECT a FROM $t", List.of("a"));

        executeUpstream("INSERT INTO $t SELECT v, v, v, v, v, v, v, v, v FROM repeat('x', 4000000) AS v");
        waitForState("failed", "has a row whose copied values exceed");
        executeLocally("ALTER SOURCE $t RESNAPSHOT");
        waitForState("failed", "the copied values of a row exceed");
    }
}
