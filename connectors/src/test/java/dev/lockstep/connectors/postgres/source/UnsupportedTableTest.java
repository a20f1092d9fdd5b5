package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source refuses the tables whose rows can change without a trace. */
final class UnsupportedTableTest extends MirrorFixture {
    private static final String TEXT_TABLE = "CREATE TABLE $t (id int PRIMARY KEY, value text)";
    private static final String ATTACH_TABLE = """
            CREATE TABLE parent (LIKE $t INCLUDING ALL) PARTITION BY RANGE (id); ALTER TABLE parent ATTACH PARTITION $t DEFAULT""";

    @ParameterizedTest
    @CsvSource({
        "regclass, regclass",
        "regproc, regproc",
        "aclitem[], aclitem",
        "reference[], regrole",
        "type_multirange, regtype"
    })
    void refusesAColumnThatContainsObjectNames(String type, String expectedType) throws Exception {
        executeLocally(TEXT_TABLE);
        executeUpstream("""
                CREATE DOMAIN roles regrole[]; CREATE TYPE reference AS (note text, targets roles);
                CREATE TYPE type_range AS RANGE (subtype = regtype); CREATE TABLE $t (id int PRIMARY KEY, value %s)""".formatted(type));

        createSource();

        waitForState("failed", "has column \"value\" (%s)".formatted(expectedType));
        assertUnavailable("TABLE $t");
        assertThat(listSlots()).isEmpty();
    }

    @Test
    void admitsAnOmittedColumnOfObjectNamesAndAUserTypeWithASimilarName() throws Exception {
        executeLocally(TEXT_TABLE);
        executeUpstream("""
                CREATE TYPE region AS ENUM ('north'); CREATE TABLE $t (id int PRIMARY KEY, value region, relation regclass);
                INSERT INTO $t VALUES (1, 'north', 'pg_class')""");

        createSource();

        waitForRows("TABLE $t", List.of("1|north"));
    }

    @Test
    void hidesAMirrorUntilItsColumnNoLongerHasObjectNames() throws Exception {
        createTables(TEXT_TABLE, "INSERT INTO $t VALUES (1, 'pg_class')");
        createSource();
        waitForStreaming();

        executeWhileDisconnected("ALTER TABLE $t ALTER value TYPE regclass");
        waitForState("failed", "give it the type text or oid in the upstream");
        assertUnavailable("TABLE $t");

        executeUpstream("ALTER TABLE $t ALTER value TYPE text");
        executeLocally("ALTER SOURCE $t RETRY");
        waitForEquality();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE $t WITH (publish_via_partition_root)",
                "TABLE parent",
                "ALL TABLES WITH (publish_via_partition_root)"
            })
    void refusesAPartition(String publishedObjects) throws Exception {
        createTables(KEYED_TABLE, ATTACH_TABLE, "CREATE PUBLICATION $t FOR " + publishedObjects);

        createSource(getOptions());

        waitForState("failed", "is a partition");
        assertUnavailable("TABLE $t");
        assertThat(listSlots()).isEmpty();
    }

    @Test
    void hidesAMirrorWhileItsTableIsAPartition() throws Exception {
        createTables(KEYED_TABLE);
        createSource();
        waitForStreaming();

        executeUpstream(ATTACH_TABLE);
        waitForState("failed", "create the source again for its root table");
        assertUnavailable("TABLE $t");

        executeUpstream("INSERT INTO $t VALUES (1, 5); ALTER TABLE parent DETACH PARTITION $t");
        executeLocally("ALTER SOURCE $t RETRY");
        waitForEquality();
    }
}
