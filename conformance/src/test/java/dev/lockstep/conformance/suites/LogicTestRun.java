package dev.lockstep.conformance.suites;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.lockstep.conformance.database.LockstepDatabase;
import dev.lockstep.conformance.database.PostgresDatabase;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.conformance.database.SqlDatabase;
import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.conformance.suites.LogicTestFile.Entry;
import dev.lockstep.core.LockstepException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs a sample of one file's queries. A PostgreSQL schema replays the file's statements. The sampled queries that it
 * accepts between two statements become views over empty copies of their tables, which are then loaded and thinned out.
 */
final class LogicTestRun {
    private static final Pattern DEFINITION = Pattern.compile("^(CREATE|DROP) (TABLE|VIEW) (?:IF EXISTS )?(\\w+)");
    private static final Pattern INDEX_DEFINITION = Pattern.compile("^CREATE (UNIQUE )?INDEX");
    private static final int QUERIES_PER_DATAFLOW = 50;

    private final SqlDatabase source;
    private final Map<String, String> definitionsByName = new LinkedHashMap<>();
    private final List<String> pendingQueries = new ArrayList<>();
    private final List<String> refusals = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private int queryCount;

    /** The number of sampled queries that PostgreSQL accepts, and those of them that Lockstep refused or got wrong. */
    record Outcome(int queryCount, List<String> refusals, List<String> failures) {}

    private LogicTestRun(SqlDatabase source) {
        this.source = source;
    }

    static Outcome runSample(Path file, int sampleSize, long seed) {
        List<Entry> entries = LogicTestFile.readEntries(file);
        List<Integer> queryIndexes = IntStream.range(0, entries.size())
                .filter(index -> entries.get(index).isQuery())
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(queryIndexes, new Random(seed + file.toString().hashCode()));
        Set<Integer> sample = Set.copyOf(queryIndexes.subList(0, Math.min(sampleSize, queryIndexes.size())));
        try (SqlDatabase source = new PostgresDatabase()) {
            LogicTestRun run = new LogicTestRun(source);
            for (int index = 0; index < entries.size(); index++) {
                if (!entries.get(index).isQuery()) {
                    run.replayStatement(entries.get(index).sql());
                } else if (sample.contains(index)) {
                    run.addQuery(entries.get(index).sql());
                }
            }
            run.comparePendingQueries();
            return new Outcome(
                    run.queryCount,
                    run.refusals,
                    run.failures.stream().map(failure -> file + ": " + failure).toList());
        }
    }

    private void replayStatement(String sql) {
        comparePendingQueries();
        if (INDEX_DEFINITION.matcher(sql).find()) {
            return;
        }
        // The suite drops views in any order, and some of its statements are SQLite's own.
        boolean isAccepted = source.query(sql.startsWith("DROP") ? sql + " CASCADE" : sql) instanceof Succeeded;
        Matcher definition = DEFINITION.matcher(sql);
        if (isAccepted && definition.find()) {
            definitionsByName.remove(definition.group(3));
            if (definition.group(1).equals("CREATE")) {
                definitionsByName.put(definition.group(3), sql);
            }
        }
    }

    private void addQuery(String query) {
        if (source.query(query) instanceof Succeeded) {
            queryCount++;
            pendingQueries.add(query);
        }
        if (pendingQueries.size() == QUERIES_PER_DATAFLOW) {
            comparePendingQueries();
        }
    }

    private void comparePendingQueries() {
        if (pendingQueries.isEmpty()) {
            return;
        }
        try (ViewComparison comparison = new ViewComparison(3)) {
            compareQueries(comparison);
            comparison.getMismatches().forEach(mismatch -> failures.add(mismatch.toString()));
        } catch (LockstepException exception) {
            String message = LockstepDatabase.toFailure(exception).message();
            pendingQueries.forEach(query -> refusals.add(message + ": setup of " + query));
        } finally {
            pendingQueries.clear();
        }
    }

    private void compareQueries(ViewComparison comparison) {
        List<String> names = findUsedRelations();
        names.forEach(name -> comparison.execute(definitionsByName.get(name)));
        for (String query : pendingQueries) {
            comparison.tryCreateView(query).ifPresent(refusal -> refusals.add(refusal.message() + ": " + query));
        }
        List<String> deletes = new ArrayList<>();
        for (String name : names) {
            if (definitionsByName.get(name).startsWith("CREATE TABLE")
                    && source.query("TABLE " + name) instanceof Succeeded contents
                    && !contents.rows().isEmpty()) {
                comparison.insertRows(name, contents.rows());
                deletes.add("DELETE FROM %s WHERE ascii(reverse(%s::text)) %% 3 = 0;"
                        .formatted(name, contents.names().getFirst()));
            }
        }
        comparison.compareViews("after the load");
        comparison.execute(String.join("\n", deletes));
        comparison.compareViews("after deletes");
    }

    /** Returns the relations that the pending queries name, directly or through views, in order of definition. */
    private List<String> findUsedRelations() {
        Splitter splitter = Splitter.onPattern("\\W+");
        Set<String> words = Sets.newHashSet(splitter.split(String.join(" ", pendingQueries)));
        for (String name : List.copyOf(definitionsByName.keySet()).reversed()) {
            if (words.contains(name)) {
                words.addAll(splitter.splitToList(definitionsByName.get(name)));
            }
        }
        return definitionsByName.keySet().stream().filter(words::contains).toList();
    }
}
