package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppendedColumnFeedTest {
    @AutoClose
    private final ScriptedEngine cluster = new ScriptedEngine(1);

    private final IntegratingSink sink = new IntegratingSink();

    @BeforeEach
    void followView() {
        cluster.runStatement("CREATE TABLE edges (parent bigint PRIMARY KEY, child bigint)");
        cluster.writeRow("edges", 1, 2);
        cluster.runStatement("CREATE MATERIALIZED VIEW parents AS SELECT parent FROM edges");
        sink.connect(cluster.gateway, List.of("parents"));
        cluster.runSeconds(1);
    }

    @Test
    @KnownBug(id = "R201", failure = "the failure of the feed after the appended column.*subscribe without a cursor")
    void continuesAFeedAfterAReplacementAppendsAColumn() {
        cluster.replaceView("parents", "SELECT parent FROM edges WHERE child > 0");
        assertThat(sink.failure).isNull();

        cluster.replaceView("parents", "SELECT parent, child FROM edges WHERE child > 0");

        assertThat(sink.failure)
                .as("the failure of the feed after the appended column")
                .isNull();
    }
}
