package dev.lockstep.conformance.random;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import dev.lockstep.conformance.database.LockstepDatabase;
import dev.lockstep.conformance.database.QueryResult;
import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.Dependencies;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs random transactions of DDL and writes in Lockstep and in PostgreSQL, and compares their outcomes, all relations and the feeds. While a
 * replacement is prepared, other writes commit and the engine is restored with another shard count. The full run is {@code -Dlockstep.seedCount=1000}.
 */
class RandomMigrationTest {
    private static final int SEED_COUNT = Integer.getInteger("lockstep.seedCount", 12);
    private static final long FIRST_SEED = Long.getLong("lockstep.random.seed", 1);
    private static final int TRANSACTION_COUNT = 80;

    /** What Lockstep refuses by design. PostgreSQL accepts a cycle of views, and fails their queries. */
    private static final Pattern REFUSAL = Pattern.compile("would read itself");

    /** What Lockstep refuses only because of another statement of the transaction. Each statement alone must then agree with PostgreSQL. */
    private static final Pattern COMBINATION_REFUSAL =
            Pattern.compile("that this transaction has written|own uncommitted changes|change index=.*not-null");

    private static final Pattern COPY = Pattern.compile("((?:INSERT INTO|CREATE TABLE).* SELECT .* FROM )([tvm]\\d)");

    private final AtomicInteger committedCount = new AtomicInteger();
    private final AtomicInteger copyWriteCount = new AtomicInteger();
    private final AtomicInteger concurrentWriteCount = new AtomicInteger();

    @Test
    void agreesWithPostgresAfterEveryMigration() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                        .parallel()
                        .mapToObj(this::runSeed)
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(committedCount).hasValueGreaterThan(SEED_COUNT * TRANSACTION_COUNT / 3);
        assertThat(concurrentWriteCount).hasValueGreaterThan(SEED_COUNT);
        assertThat(copyWriteCount).hasPositiveValue();
    }

    /** Returns the first mismatch, whose statements are then in {@code target/migration-SEED.sql}. */
    private Optional<String> runSeed(long seed) {
        Choices choices = new Choices(seed, seed);
        List<String> transcript = new ArrayList<>();
        try (ViewComparison comparison =
                new ViewComparison(choices.pickNumber(1, 4), choices.pickElement(List.of(2, 4, 64)))) {
            new Run(choices, comparison, transcript).runMigrations();
            return Optional.empty();
        } catch (RuntimeException | AssertionError failure) {
            RandomScenario.writeTranscript("migration-" + seed, String.join("\n", transcript));
            return Optional.of("seed=%d: %s"
                    .formatted(seed, Ascii.truncate(Throwables.getStackTraceAsString(failure), 1000, "...\n")));
        }
    }

    private final class Run {
        private final Choices choices;
        private final ViewComparison comparison;
        private final List<String> transcript;
        private final LockstepDatabase lockstep;
        private final MigrationGenerator generator;

        Run(Choices choices, ViewComparison comparison, List<String> transcript) {
            this.choices = choices;
            this.comparison = comparison;
            this.transcript = transcript;
            lockstep = comparison.getLockstep();
            generator = new MigrationGenerator(choices, comparison.getPostgres());
        }

        void runMigrations() {
            runTransaction("""
                    CREATE TABLE t0 (id bigint PRIMARY KEY, a integer NOT NULL DEFAULT 1, b varchar(30));
                    CREATE TABLE t1 (id bigint NOT NULL, c smallint, d numeric(9,2) NOT NULL DEFAULT '2');
                    CREATE TABLE t2 (id bigint PRIMARY KEY, e integer);
                    INSERT INTO t0 SELECT n, n % 4, n FROM generate_series(1, 20) n;
                    INSERT INTO t1 SELECT n, nullif(n % 5, 0), n FROM generate_series(1, 20) n""");
            for (int index = 0; index < TRANSACTION_COUNT; index++) {
                String migration = generator.generateMigration();
                lockstep.runDuringBackfill(3, () -> disturbPreparation(migration));
                runTransaction(migration);
                lockstep.cancelBackfillActions();
                runTransaction(generator.generateWrite());
                restoreSometimes(10);
            }
        }

        /** PostgreSQL has not run the migration yet, so the comparison checks that the old definitions serve. */
        private void disturbPreparation(String migration) {
            if (lockstep.getCatalog().findPreparedPlan() != null) {
                List<String> tables = listUncopiedTables(migration);
                if (!tables.isEmpty()) {
                    runTransaction(generator.generateWrite(choices.pickElement(tables)));
                    concurrentWriteCount.incrementAndGet();
                    copyWriteCount.addAndGet(COPY.matcher(migration).find() ? 1 : 0);
                }
                restoreSometimes(30);
            }
        }

        /** A copy reads its source from before a concurrent write, which PostgreSQL runs first. A renamed relation, or an input of a replaced plain view, may be that source. */
        private List<String> listUncopiedTables(String migration) {
            Catalog catalog = lockstep.getCatalog();
            List<String> sourceNames =
                    COPY.matcher(migration).results().map(copy -> copy.group(2)).toList();
            Set<Integer> copiedIds = Dependencies.findInputs(
                    catalog,
                    catalog.getRelations().stream()
                            .filter(relation -> sourceNames.contains(relation.name())
                                    || (!sourceNames.isEmpty()
                                            && (migration.contains(relation.name() + " RENAME TO")
                                                    || (migration.contains("REPLACE VIEW")
                                                            && migration.contains(relation.name())))))
                            .map(CatalogRelation::id)
                            .toList());
            return catalog.getTables().stream()
                    .filter(table -> !copiedIds.contains(table.id()))
                    .map(CatalogTable::name)
                    .toList();
        }

        private void restoreSometimes(int percent) {
            if (choices.isChosen(percent)) {
                int shardCount = choices.pickNumber(1, 3);
                transcript.add("-- restore with shardCount=" + shardCount);
                lockstep.restoreFromCheckpoint(shardCount);
            }
        }

        private void runTransaction(String script) {
            transcript.add("BEGIN;\n" + script + ";\nCOMMIT;");
            QueryResult actual = runWithRetries(script);
            if (actual instanceof QueryResult.Failed failed) {
                transcript.add("-- " + failed);
                if (script.contains(";\n")
                        && COMBINATION_REFUSAL.matcher(failed.message()).find()) {
                    Splitter.on(";\n").split(script).forEach(this::runTransaction);
                    return;
                }
            } else {
                committedCount.incrementAndGet();
            }
            if (!(actual instanceof QueryResult.Failed failed
                    && REFUSAL.matcher(failed.message()).find())) {
                QueryResult expected = comparison.getPostgres().query(script.replace("MATERIALIZED ", ""));
                // Of several errors in one statement, either may be reported.
                assertThat(actual).as("%s: expected %s", script, expected).hasSameClassAs(expected);
            }
            generator.loadRelations().forEach(name -> comparison.compareRelation(name, "after " + script));
            assertThat(comparison.getMismatches()).isEmpty();
        }

        /** Repeats a transaction whose row counts a concurrent one has changed. */
        private QueryResult runWithRetries(String script) {
            int transcriptSize = transcript.size();
            try {
                return lockstep.query("SELECT 1;" + script);
            } catch (LockstepException failure) {
                if (failure.getCode() != ErrorCode.SERIALIZATION_FAILURE || transcript.size() == transcriptSize) {
                    throw failure;
                }
                return runWithRetries(script);
            }
        }
    }
}
