package dev.lockstep.connectors.postgres.source;

import dev.lockstep.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Different keys of the upstream must never become one. */
final class KeyTest extends MirrorFixture {
    @Test
    void refusesAPartitionWithADeferrableKey() throws Exception {
        executeLocally(KEYED_TABLE);
        executeUpstream(KEYED_TABLE + " PARTITION BY RANGE (id)", """
                CREATE TABLE legacy (id int PRIMARY KEY DEFERRABLE, amount int); ALTER TABLE legacy REPLICA IDENTITY FULL;
                ALTER TABLE $t ATTACH PARTITION legacy DEFAULT""");

        createSource();

        waitForState("failed", "has partition \"legacy\"");
        assertUnavailable("TABLE $t");
    }

    @Test
    void stopsAtAKeyWhoseTrailingSpacesExceedItsColumn() throws Exception {
        executeUpstream("CREATE TABLE $t (code text PRIMARY KEY, note text); INSERT INTO $t VALUES ('EUR', 'abc ')");
        executeLocally("CREATE TABLE $t (code varchar(3) PRIMARY KEY, note varchar(3))");
        createSource();
        waitForRows("SELECT code FROM $t", List.of("EUR"));
        assertRefused("SELECT note FROM $t", ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);

        executeUpstream("INSERT INTO $t VALUES ('EUR ', '')");

        waitForState("failed", "key column \"code\"");
    }

    @Test
    void refusesAKeyThatOmitsAGeneratedColumn() throws Exception {
        executeUpstream(
                "CREATE TABLE $t (id int, amount int, doubled int GENERATED ALWAYS AS (2 * amount) STORED, PRIMARY KEY (id, doubled))");
        executeLocally(KEYED_TABLE);

        createSource();

        waitForState("failed", "has more key columns");
    }

    @Test
    void refusesAKeyThatIsNotValidYet() throws Exception {
        executeUpstream("""
                CREATE TABLE $t (id int NOT NULL, amount int) PARTITION BY LIST (id); CREATE TABLE $t_all PARTITION OF $t DEFAULT;
                INSERT INTO $t VALUES (1, 10), (1, 20); ALTER TABLE ONLY $t ADD PRIMARY KEY (id)""");
        executeLocally(KEYED_TABLE);

        createSource();

        waitForState("failed", "lacks \"id\" in its replica identity");
    }
}
