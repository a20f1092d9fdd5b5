package dev.lockstep.connectors.postgres.source;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MovedExpiredRowTest extends MirrorFixture {
    @ParameterizedTest
    @ValueSource(strings = {"", "UPDATE $t SET updated_at = updated_at - interval '1 day';"})
    void takesNoToastValueFromTheDeletedRowOfItsNewKey(String expiredUpdate) throws Exception {
        String definition = "CREATE TABLE $t (id int PRIMARY KEY, body text, updated_at timestamptz)";
        executeLocally(definition + " WITH (retention = '30 days', retention_column = 'updated_at')");
        executeUpstream(
                definition,
                "INSERT INTO $t VALUES (1, %s, now() - interval '60 days')".formatted(TOASTED_VALUE),
                "INSERT INTO $t VALUES (2, %s, now())".formatted(TOASTED_VALUE));
        createSource();
        waitForRows("SELECT id FROM $t", List.of("2"));
        waitForState("running", "");

        executeUpstream("DELETE FROM $t WHERE id = 2; UPDATE $t SET id = 2; %s UPDATE $t SET updated_at = now()"
                .formatted(expiredUpdate));

        waitForRows("SELECT body FROM $t", queryUpstream("SELECT body FROM $t"));
    }
}
