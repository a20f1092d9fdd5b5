package dev.lockstep.dataflow.table;

import static dev.lockstep.dataflow.table.RandomTableChanges.KEYED;
import static dev.lockstep.dataflow.table.RandomTableChanges.KEYLESS;
import static dev.lockstep.dataflow.table.RandomTableChanges.isEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random changes of every kind, compared with a model through the deltas, the backfill scan and reads. */
class BaseTablesTest {
    private final Random random = new Random(1);

    @AutoClose
    private TableCluster cluster;

    private RandomTableChanges model;
    private long timestamp = 1_000_000;

    @ParameterizedTest
    @CsvSource({"1,10", "1,2000", "3,10", "4,2000"})
    void appliesChangesInOrder(int shardCount, int idCount) {
        startCluster(shardCount, idCount);
        for (int step = 0; step < 12; step++) {
            runStep(5_000, idCount);
            for (TableDefinition table : List.of(KEYED, KEYLESS)) {
                assertThat(cluster.getIntegral(table)).isEqualTo(model.getRows(table));
                assertThat(cluster.scan(table)).isEqualTo(model.getRows(table));
            }
            assertThat(cluster.scan(TableDefinition.MISSED_UPDATES)).hasSize(model.getMissedCount());
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void looksUpKeysAndPrefixesInThePast(int shardCount) {
        startCluster(shardCount, 30);
        for (int round = 0; round < 30; round++) {
            runStep(1_000, 50);
            long readTimestamp = timestamp;
            Multiset<List<Object>> rows = model.getRows(KEYED);
            runStep(1_000, 50);
            long id = round;
            Expression wholeKey = Expressions.and(isEqual(1, "a long name"), isEqual(2, id));

            assertThat(cluster.read(KEYED, readTimestamp, isEqual(2, id), () -> {}))
                    .isEqualTo(Multisets.filter(rows, row -> row.get(2).equals(id)));
            assertThat(cluster.read(KEYED, readTimestamp, wholeKey, () -> {}))
                    .isEqualTo(Multisets.filter(rows, row -> row.subList(1, 3).equals(List.of("a long name", id))));
        }
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void keepsAPagedScanCorrectBeyondTheHistoryWhileStepsContinue(boolean isKeyed) {
        TableDefinition table = isKeyed ? KEYED : KEYLESS;
        startCluster(1, 100_000);
        for (int step = 0; step < 14; step++) {
            runStep(1, 10_000);
        }
        long readTimestamp = timestamp;
        Multiset<List<Object>> expected = model.getRows(table);

        assertThat(cluster.read(table, readTimestamp, Expressions.TRUE, () -> runStep(25_000, 5_000)))
                .isEqualTo(expected);
        assertThat(timestamp - readTimestamp).isGreaterThan(StateStore.HISTORY_MILLIS);
    }

    @Test
    void refusesReadsOutsideTheHistoryOrOfDroppedTables() {
        startCluster(2, 10);
        runStep(1, 10);
        long firstTimestamp = timestamp;
        runStep(1, 10);
        cluster.setTables(CatalogTable.of(KEYED));
        runStep(StateStore.HISTORY_MILLIS, 10);

        assertThat(cluster.scan(KEYED)).isEqualTo(model.getRows(KEYED));
        assertThatThrownBy(() -> cluster.read(KEYED, firstTimestamp, Expressions.TRUE, () -> {}))
                .hasMessageContaining("older than the oldest readable");
        assertThatThrownBy(() -> cluster.read(KEYED, timestamp + 1, Expressions.TRUE, () -> {}))
                .hasMessageContaining("after the newest");
        assertThatThrownBy(() -> cluster.read(KEYLESS, timestamp, Expressions.TRUE, () -> {}))
                .hasMessageContaining("does not exist");
    }

    private void startCluster(int shardCount, int idCount) {
        cluster = new TableCluster(shardCount, CatalogTable.of(KEYED), CatalogTable.of(KEYLESS));
        model = new RandomTableChanges(random, idCount);
    }

    private void runStep(long intervalMillis, int maxSegmentChangeCount) {
        int skipCount = random.nextInt(3);
        ChangeSegment[] segments = new ChangeSegment[1 + random.nextInt(5)];
        Arrays.setAll(segments, _ -> model.generateSegment(skipCount, random.nextInt(maxSegmentChangeCount)));
        timestamp += intervalMillis;
        cluster.runStep(timestamp, skipCount, segments);
    }
}
