package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Adds columns to a table without a primary key, and writes it, while the cursor of a view's backfill is within its chunks. */
final class RandomBackfillTest {
    @AutoClose
    private final LocalEngine engine =
            new LocalEngine(ShardConfiguration.of(0, 2).withBackfillRowsPerStep(32), false);

    private final EmbeddedBackend backend = new EmbeddedBackend(engine, 1_800_000_000_000L);
    private final SqlSession session = backend.openSession();

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("lockstep.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void passesEachRowOnce(long seed) {
        Random random = new Random(seed);
        runScript(session, """
                CREATE TABLE events (id bigint, amount bigint);
                INSERT INTO events SELECT n, n % 7 FROM generate_series(1, 3000) n""");
        beginChange("CREATE MATERIALIZED VIEW copied AS SELECT id, amount FROM events");

        for (int step = 0; engine.isBackfilling(); step++) {
            switch (random.nextInt(8)) {
                case 0 ->
                    beginChange("ALTER TABLE events ADD note_%d text DEFAULT 'added at step %1$d'".formatted(step));
                case 1 ->
                    runScript(session, "UPDATE events SET amount = amount + 1 WHERE id % 50 = " + random.nextInt(50));
                case 2 -> runScript(session, "DELETE FROM events WHERE id % 500 = " + random.nextInt(500));
                default -> backend.advanceTime(1);
            }
        }

        assertThat(runScript(session, "TABLE copied ORDER BY id"))
                .isEqualTo(runScript(session, "SELECT id, amount FROM events ORDER BY id"));
    }

    /** Commits DDL without waiting for the backfill. */
    private void beginChange(String sql) {
        Catalog latest = engine.getShards().getFirst().getLatestCatalog();
        Statement statement =
                Binder.bind(latest, SqlParser.parse(sql).getFirst(), List.of()).statement();
        backend.runStep(1, List.of(), Optimizer.attachPlan(((Statement.ChangeCatalog) statement).catalog()));
    }
}
