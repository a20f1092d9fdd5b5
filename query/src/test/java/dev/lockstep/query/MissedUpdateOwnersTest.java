package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Renames, swaps, rewrites, drops and recreates tables that have missed updates, and compares the remaining rows with a model. */
final class MissedUpdateOwnersTest {
    private static final List<String> NAMES = List.of("a", "b", "c");

    @AutoClose
    private final OffloadingEngine engine = new OffloadingEngine();

    private final SqlSession session = engine.backend.openSession();
    private final Map<String, List<String>> keysByTable = new HashMap<>();

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("lockstep.seedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deletesExactlyTheRowsOfDroppedTables(long seed) {
        Random random = new Random(seed);
        NAMES.forEach(name -> runScript(session, createTable(name)));
        for (int step = 0; step < 60; step++) {
            int index = random.nextInt(NAMES.size());
            String name = NAMES.get(index);
            String other = NAMES.get((index + 1) % NAMES.size());
            StringBuilder script = new StringBuilder();
            switch (random.nextInt(5)) {
                case 0 -> {
                    script.append(
                            "ALTER TABLE %1$s RENAME TO x; ALTER TABLE %2$s RENAME TO %1$s; ALTER TABLE x RENAME TO %2$s;"
                                    .formatted(name, other));
                    keysByTable.put(name, keysByTable.put(other, keysByTable.get(name)));
                }
                case 1 -> script.append("ALTER TABLE %s ALTER balance TYPE numeric(30, %d);".formatted(name, step % 9));
                case 2 -> script.append("DROP TABLE %s;".formatted(name)).append(createTable(name));
                case 3 -> engine.restoreShards(1 + random.nextInt(3));
                default -> {}
            }
            runScript(session, script + "UPDATE %s SET balance = 1 WHERE id = %d".formatted(name, step));
            keysByTable.get(name).add("id = " + step);

            assertThat(runScript(session, "SELECT key FROM lockstep.missed_updates"))
                    .as("%s", script)
                    .containsExactlyInAnyOrderElementsOf(Iterables.concat(keysByTable.values()));
        }
    }

    /** Adds a table to the model, and returns its statement. */
    private String createTable(String name) {
        keysByTable.put(name, new ArrayList<>());
        return "CREATE TABLE %s (id integer PRIMARY KEY, balance numeric(10, 2));".formatted(name);
    }
}
