package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The error or row count of a write shows its client a snapshot, also if the transaction does not commit. */
final class BoundedReadAfterFailedWriteTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final List<ReadOptions> requests = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO t VALUES (1)", "DELETE FROM t WHERE id = 1"})
    void staysAtOrAboveTheSnapshotOfTheWrite(String write) {
        SqlSession writer = backend.openSession();
        runScript(writer, "CREATE TABLE t (id int PRIMARY KEY)");
        runScript(writer, "INSERT INTO t VALUES (1)");
        SqlSession session = openBoundedSession();
        runScript(session, "BEGIN");
        findOutcome(session, write);
        runScript(session, "ROLLBACK");

        runScript(session, "TABLE t");

        assertThat(requests.getLast().minTimestamp()).isGreaterThanOrEqualTo(writer.getLastCommitTimestamp());
    }

    @Test
    void staysAtOrAboveTheCommitOfItsOwnDdl() {
        SqlSession session = openBoundedSession();
        runScript(session, "CREATE TABLE t (id int); CREATE VIEW v AS SELECT id FROM t");
        runScript(session, "TABLE v");
        long earlierTimestamp = session.getLastReadTimestamp();

        runScript(session, "CREATE OR REPLACE VIEW v AS SELECT -id AS id FROM t");
        runScript(session, "TABLE v");

        assertThat(requests.getLast().minTimestamp())
                .isEqualTo(session.getLastCommitTimestamp())
                .isGreaterThan(earlierTimestamp);
    }

    private SqlSession openBoundedSession() {
        Backend recording = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("acquireSnapshot")) {
                requests.add((ReadOptions) arguments[0]);
            }
            return method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(recording, EmbeddedBackend.USER_NAME);
        runScript(session, "SET min_timestamp = 0; SET max_staleness = '1min'");
        return session;
    }
}
