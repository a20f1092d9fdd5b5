package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EnumLabelTest extends MirrorFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"status; typo", "status[]; {open,typo}", "status_range; [open,typo]"})
    void replacesANewLabelThatWasRenamedBeforeTheSourceSawIt(String type, String value) throws Exception {
        startMirror(type);

        executeWhileDisconnected(
                "ALTER TYPE status ADD VALUE 'typo'",
                "INSERT INTO $t VALUES ('%s')".formatted(value),
                "ALTER TYPE status RENAME VALUE 'typo' TO 'settled'");

        waitForEquality();
    }

    @Test
    void replacesALabelWhoseRenameWasReversed() throws Exception {
        startMirror("status_range");

        executeWhileDisconnected(
                "ALTER TYPE status RENAME VALUE 'open' TO 'active'",
                "INSERT INTO $t VALUES ('[active,active]')",
                "ALTER TYPE status RENAME VALUE 'active' TO 'open'");

        waitForEquality();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"status_range; [open,open]", "status_multirange; {[open,open]}"})
    void replacesARenamedLabelInARange(String type, String value) throws Exception {
        startMirror(type);
        executeUpstream("INSERT INTO $t VALUES ('%s')".formatted(value));
        waitForEquality();

        executeUpstream("ALTER TYPE status RENAME VALUE 'open' TO 'active'");

        waitForEquality();
    }

    @Test
    void needsNoSnapshotForNewLabelsThatAnArrayQuotes() throws Exception {
        startMirror("status[]");
        List<String> slots = listSlots();

        executeUpstream(
                "ALTER TYPE status ADD VALUE 'a \"b\", {c}\\'; ALTER TYPE status ADD VALUE 'NULL'; ALTER TYPE status ADD VALUE ''",
                "INSERT INTO $t VALUES (array_prepend(NULL, enum_range(NULL::status))), ('[0:0][1:1]={{open}}')");

        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);
    }

    private void startMirror(String type) throws Exception {
        executeUpstream(
                "CREATE TYPE status AS ENUM ('open'); CREATE TYPE status_range AS RANGE (subtype = status)",
                "CREATE TABLE $t (value %s)".formatted(type));
        executeLocally("CREATE TABLE $t (value text)");
        createSource();
        waitForStreaming();
    }
}
