package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class LargeRulesIT {
    private static final int ROW_COUNT = 300;
    private static final int BODY_LENGTH = 1_000_000;

    @Test
    void commitsGuardedUpdatesWhoseValuesExceedEveryHeap(@TempDir Path directory) throws Exception {
        RunningCluster cluster = new RunningCluster(
                directory,
                new LockstepCommand(LockstepCommand.CHECKOUT.launcher(), "-Xmx256m -Xms256m -XX:MaxNewSize=64m"),
                "--log-nodes 1 --sequencers 1 --node-option threads=1");
        try {
            Database database = cluster.getDatabase();
            database.execute("""
                    CREATE TABLE documents (id integer PRIMARY KEY, version integer, body text);
                    INSERT INTO documents SELECT id, 1, '' FROM generate_series(1, %d) id""".formatted(ROW_COUNT));

            database.execute(IntStream.rangeClosed(1, ROW_COUNT)
                    .mapToObj(id -> "UPDATE documents SET body = repeat('x', %d) || %d WHERE id = %2$d AND version = 1"
                            .formatted(BODY_LENGTH, id))
                    .collect(Collectors.joining(";")));

            assertThat(database.queryLong("SELECT count(*) FROM documents WHERE body > ''"))
                    .isEqualTo(ROW_COUNT);
        } finally {
            cluster.stopNodes();
        }
    }
}
