package dev.lockstep.conformance.random;

import com.google.common.base.Throwables;
import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * One seed's views and transactions. Some views exist before the data, some backfill while transactions run, some read
 * other views, some form families that differ only in constants, and one is dropped. The engine is restored from a
 * checkpoint with another shard count. Tables and views have indexes. All views are compared after every transaction.
 */
final class RandomScenario {
    static final int QUERY_COUNT = 20;
    private static final int LOAD_TRANSACTION_COUNT = 2;
    private static final int MAX_INDEXED_COLUMN_COUNT = 16;

    /** The mismatches of a run, how many distinct queries had rows at some timestamp, and how many transactions met a backfill. */
    record Outcome(List<String> failures, int nonemptyQueryCount, int backfillTransactionCount) {}

    private final String name;
    private final Choices choices;
    private final Workload workload;
    private final Set<String> distinctQueries = new HashSet<>();
    private final StringBuilder transcript = new StringBuilder();
    private int viewCount;
    private int transactionCount;
    private int backfillTransactionCount;

    RandomScenario(String workloadName, long seed) {
        this.name = workloadName + "-" + seed;
        this.choices = new Choices(seed, seed);
        this.workload = switch (workloadName) {
            case "star" -> new StarWorkload(choices);
            case "shortcuts" ->
                new ShortcutWorkload(choices, queryChoices -> new ShortcutViewGenerator(queryChoices).generateQuery());
            case "statistics" ->
                new ShortcutWorkload(
                        choices, queryChoices -> new StatisticsViewGenerator(queryChoices).generateQuery());
            case "range" -> new RangeWorkload(choices);
            case "recursive" -> new RecursiveWorkload(choices);
            default -> new GeneralWorkload(choices);
        };
    }

    /** Runs the scenario. After a failure, its statements are in {@code target/WORKLOAD-SEED.sql}. */
    Outcome run() {
        List<String> failures = new ArrayList<>();
        int nonemptyQueryCount = 0;
        try (ViewComparison comparison =
                new ViewComparison(choices.pickNumber(2, 5), choices.pickElement(List.of(2, 64, 2048)))) {
            if (workload.choosesAmongEqualNumerics()) {
                comparison.ignoreScales();
            }
            runSteps(comparison);
            comparison.getMismatches().forEach(mismatch -> failures.add(name + " " + mismatch));
            nonemptyQueryCount = comparison.getNonemptyQueryCount();
        } catch (RuntimeException exception) {
            failures.add(name + " " + Throwables.getStackTraceAsString(exception));
        }
        if (!failures.isEmpty()) {
            writeTranscript(name, transcript);
        }
        return new Outcome(failures, nonemptyQueryCount, backfillTransactionCount);
    }

    private void runSteps(ViewComparison comparison) {
        execute(comparison, workload.formatSchema());
        createViews(comparison, QUERY_COUNT * 2 / 3);
        createIndexes(comparison);
        comparison.compareViews("on empty tables");
        runTransactions(comparison, 4);
        comparison.getLockstep().runDuringBackfill(3, () -> {
            runTransactions(comparison, 1);
            backfillTransactionCount++;
        });
        createViews(comparison, QUERY_COUNT);
        comparison.getLockstep().cancelBackfillActions();
        runTransactions(comparison, 2);
        comparison.getLockstep().restoreFromCheckpoint(choices.pickNumber(1, 5));
        runTransactions(comparison, 2);
        transcript.append("DROP MATERIALIZED VIEW v").append(viewCount - 1).append(";\n");
        comparison.dropView("v" + (viewCount - 1));
        createIndexes(comparison);
        runTransactions(comparison, 2);
        comparison.compareAdHocQueries();
    }

    /** Gives half of all columns an index in which they come first. It has its own choices, so that it does not change a seed's queries. */
    private void createIndexes(ViewComparison comparison) {
        Choices indexChoices = new Choices(name.hashCode() + viewCount, viewCount);
        StringBuilder script = new StringBuilder();
        for (CatalogRelation relation : comparison.getLockstep().getCatalog().getRelations()) {
            relation.columns().stream()
                    .limit(MAX_INDEXED_COLUMN_COUNT)
                    .filter(_ -> indexChoices.isChosen(50)
                            && !(relation instanceof CatalogView view && !view.materialized()))
                    .forEach(column -> script.append("CREATE INDEX ON %s (\"%s\", \"%s\");\n"
                            .formatted(
                                    relation.name(),
                                    column.name(),
                                    indexChoices.pickElement(relation.columns()).name())));
        }
        transcript.append(script);
        comparison.getLockstep().execute(script.toString());
    }

    private void runTransactions(ViewComparison comparison, int count) {
        for (int index = 0; index < count; index++) {
            comparison.getLockstep().advanceTime(choices.pickNumber(1, 25_000));
            execute(
                    comparison,
                    workload.generateTransaction(
                            transactionCount < LOAD_TRANSACTION_COUNT,
                            comparison.getLockstep().getTime()));
            comparison.compareViews("after transaction " + transactionCount++);
        }
    }

    private void createViews(ViewComparison comparison, int distinctQueryCount) {
        Map<String, String> queries = new LinkedHashMap<>();
        while (distinctQueries.size() < distinctQueryCount) {
            long structureSeed = choices.nextSeed();
            Function<Choices, Workload.Query> generator = workload.createQueryGenerator();
            for (int remaining = choices.isChosen(25) ? 3 : 1;
                    remaining > 0 && distinctQueries.size() < distinctQueryCount;
                    remaining--) {
                Workload.Query query = generator.apply(new Choices(structureSeed, choices.nextSeed()));
                String viewName = "v" + viewCount++;
                queries.put(viewName, query.text());
                distinctQueries.add(query.text());
                workload.addView(viewName, query);
            }
        }
        queries.forEach((viewName, query) ->
                transcript.append("CREATE MATERIALIZED VIEW %s AS %s;\n".formatted(viewName, query)));
        comparison.createViews(queries);
    }

    private void execute(ViewComparison comparison, String script) {
        transcript.append("BEGIN;\n").append(script).append("COMMIT;\n");
        comparison.execute(script);
    }

    static void writeTranscript(String name, CharSequence transcript) {
        try {
            Files.writeString(Path.of("target", name + ".sql"), transcript);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
