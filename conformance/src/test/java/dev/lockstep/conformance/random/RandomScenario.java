package dev.lockstep.conformance.random;

import com.google.common.base.Throwables;
import dev.lockstep.conformance.database.ViewComparison;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One seed's schema, views and transactions. Some views exist before the data, some backfill, some read other views,
 * some form families that differ only in constants, and one is dropped. All are compared after every transaction.
 */
final class RandomScenario {
    static final int QUERY_COUNT = 20;
    private static final int TRANSACTION_COUNT = 10;
    private static final int BACKFILL_TRANSACTION_INDEX = 3;
    private static final int DROP_TRANSACTION_INDEX = 6;

    /** The mismatches of a run, and how many of its queries had rows at some timestamp. */
    record Outcome(List<String> failures, int nonemptyQueryCount) {}

    private final long seed;
    private final Choices choices;
    private final DataGenerator data;
    private final List<Relation> relations;
    private final StringBuilder transcript = new StringBuilder();
    private int viewCount;

    RandomScenario(long seed) {
        this.seed = seed;
        this.choices = new Choices(seed, seed);
        this.data = new DataGenerator(choices);
        this.relations = new ArrayList<>(data.getTables());
    }

    /** Runs the scenario. After a failure, its statements are in {@code target/random-SEED.sql}. */
    Outcome run() {
        List<String> failures = new ArrayList<>();
        int nonemptyQueryCount = 0;
        try (ViewComparison comparison = new ViewComparison(choices.pickNumber(2, 5))) {
            runSteps(comparison);
            comparison.getMismatches().forEach(mismatch -> failures.add("seed=" + seed + " " + mismatch));
            nonemptyQueryCount = comparison.getNonemptyQueryCount();
        } catch (RuntimeException exception) {
            failures.add("seed=" + seed + " " + Throwables.getStackTraceAsString(exception));
        }
        if (!failures.isEmpty()) {
            writeTranscript();
        }
        return new Outcome(failures, nonemptyQueryCount);
    }

    private void runSteps(ViewComparison comparison) {
        execute(comparison, data.formatSchema());
        createViews(comparison, QUERY_COUNT * 2 / 3);
        comparison.compareViews("on empty tables");
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
            execute(
                    comparison,
                    index < 2
                            ? data.generateTransaction(15, 95)
                            : data.generateTransaction(choices.pickNumber(1, 10), 40));
            if (index == BACKFILL_TRANSACTION_INDEX) {
                createViews(comparison, QUERY_COUNT);
            } else if (index == DROP_TRANSACTION_INDEX) {
                transcript
                        .append("DROP MATERIALIZED VIEW v")
                        .append(viewCount - 1)
                        .append(";\n");
                comparison.dropView("v" + (viewCount - 1));
            }
            comparison.compareViews("after transaction " + index);
        }
        comparison.compareAdHocQueries();
    }

    private void createViews(ViewComparison comparison, int totalCount) {
        Map<String, String> queries = new LinkedHashMap<>();
        while (viewCount < totalCount) {
            long structureSeed = choices.nextSeed();
            int depth = choices.pickElement(List.of(0, 0, 1, 1, 1, 2));
            List<Relation> visibleRelations = List.copyOf(relations);
            for (int remaining = choices.isChosen(12) ? 3 : 1; remaining > 0 && viewCount < totalCount; remaining--) {
                QueryGenerator generator =
                        new QueryGenerator(new Choices(structureSeed, choices.nextSeed()), visibleRelations, depth);
                List<ValueType> types = generator.pickTypes();
                String name = "v" + viewCount++;
                queries.put(name, generator.generateSubquery(types, List.of()));
                if (depth == 0 && choices.isChosen(15)) {
                    relations.add(Relation.of(name, types, 0));
                }
            }
        }
        queries.forEach(
                (name, query) -> transcript.append("CREATE MATERIALIZED VIEW %s AS %s;\n".formatted(name, query)));
        comparison.createViews(queries);
    }

    private void execute(ViewComparison comparison, String script) {
        transcript.append("BEGIN;\n").append(script).append("COMMIT;\n");
        comparison.execute(script);
    }

    private void writeTranscript() {
        try {
            Files.writeString(Path.of("target", "random-" + seed + ".sql"), transcript);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
