package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The error or row count of a write shows its client a snapshot, also if the transaction does not commit. */
final class BoundedReadAfterFailedWriteTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO t VALUES (1)", "DELETE FROM t WHERE id = 1"})
    void staysAtOrAboveTheSnapshotOfTheWrite(String write) {
        SqlSession writer = backend.openSession();
        runScript(writer, "CREATE TABLE t (id int PRIMARY KEY)");
        runScript(writer, "INSERT INTO t VALUES (1)");
        List<ReadOptions> requests = new ArrayList<>();
        Backend recording = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("acquireSnapshot")) {
                requests.add((ReadOptions) arguments[0]);
            }
            return method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(recording, EmbeddedBackend.USER_NAME);
        runScript(session, "SET min_timestamp = 0; SET max_staleness = '1min'");
        runScript(session, "BEGIN");
        findOutcome(session, write);
        runScript(session, "ROLLBACK");

        runScript(session, "TABLE t");

        assertThat(requests.getLast().minTimestamp()).isGreaterThanOrEqualTo(writer.getLastCommitTimestamp());
    }
}
