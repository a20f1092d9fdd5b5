package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.SchemaChanger;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.history.HistoryRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds through errors and pauses that last longer than a retention or a lease. */
class LongFeedTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Simulation simulation = new Simulation(1);
    private final EngineCluster engine = new EngineCluster(
            simulation, this::countHistoryReads, EngineShape.createSingleGroup(simulation.getRandom()));
    private Gateway gateway;
    private int historyReadCount;

    @AfterEach
    void stopCluster() {
        engine.getCluster().close();
    }

    @Test
    void countsTheRetentionOfWithheldChangesFromTheEndOfTheirError() {
        createViews(1, "5 seconds");
        setDivisor(0);
        simulation.runFor(Duration.ofSeconds(90));
        long cursor = setDivisor(0);
        setDivisor(2);

        RecordingSink resumed = new RecordingSink(gateway, "ratio_0", gateway.createCursor(cursor));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(resumed.failure).isNull();
        assertThat(resumed.rowCount)
                .as("the old ratio's retraction and the new ratio")
                .isEqualTo(2);

        simulation.runFor(Duration.ofSeconds(20));
        RecordingSink expired = new RecordingSink(gateway, "ratio_0", gateway.createCursor(cursor));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(expired.failure.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void doesNotCountAnOutageAgainstTheRetentionOfWithheldChanges() {
        createViews(1, "30 seconds");
        setDivisor(0);
        simulation.runFor(Duration.ofSeconds(90));
        long cursor = setDivisor(0);
        setDivisor(2);
        Duration outage = Duration.ofHours(1);
        engine.getCluster().getNodes(NodeRole.SEQUENCER).forEach(SimulatedNode::kill);
        simulation.runFor(Duration.ofSeconds(2));
        for (SimulatedNode sequencer : engine.getCluster().getNodes(NodeRole.SEQUENCER)) {
            sequencer.jumpClock(outage);
            sequencer.start();
        }
        simulation.runUntil(() -> gateway.getPublishedTimestamp() > cursor + outage.toMillis(), TIMEOUT);
        simulation.runFor(Duration.ofSeconds(2));

        RecordingSink resumed = new RecordingSink(gateway, "ratio_0", gateway.createCursor(cursor));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(resumed.failure).isNull();
        assertThat(resumed.rowCount).isEqualTo(2);
    }

    @Test
    void keepsACursorWithinAShortErrorForTheWholeRetention() {
        createViews(1, "10 seconds");
        setDivisor(0);
        simulation.runFor(Duration.ofSeconds(4));
        long cursor = setDivisor(0);
        setDivisor(2);
        simulation.runFor(Duration.ofSeconds(8));

        RecordingSink resumed = new RecordingSink(gateway, "ratio_0", gateway.createCursor(cursor));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(resumed.failure).isNull();
        assertThat(resumed.rowCount).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesTheSearchForTheStartOfErrorsBetweenViewsAndCursors(boolean restartsGateways) {
        int viewCount = 40;
        createViews(viewCount, "10 minutes");
        setDivisor(0);
        simulation.runFor(Duration.ofSeconds(10));
        List<Long> cursors = IntStream.range(0, 3).mapToObj(_ -> setDivisor(0)).toList();
        setDivisor(2);
        if (restartsGateways) {
            engine.getCluster().getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::kill);
            simulation.runFor(Duration.ofSeconds(5));
            engine.getCluster().getNodes(NodeRole.GATEWAY).forEach(SimulatedNode::start);
            waitForGateway();
        }
        historyReadCount = 0;

        List<RecordingSink> sinks = new ArrayList<>();
        for (long cursor : cursors) {
            IntStream.range(0, viewCount)
                    .forEach(viewIndex ->
                            sinks.add(new RecordingSink(gateway, "ratio_" + viewIndex, gateway.createCursor(cursor))));
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(sinks).allMatch(sink -> sink.failure == null && sink.rowCount == 2);
        assertThat(historyReadCount).isLessThan(sinks.size());
    }

    @Test
    void keepsTheSnapshotOfAPausedSubscriberReadable() {
        createViews(1, "10 minutes");
        RecordingSink paused = new RecordingSink(gateway, "ratio_0", null);
        paused.isWritable = false;
        simulation.runFor(Duration.ofSeconds(2));
        long timestamp = setDivisor(2);
        simulation.runFor(Duration.ofSeconds(100));

        paused.isWritable = true;
        paused.feed.resume();
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(paused.failure).isNull();
        assertThat(paused.cursor).isGreaterThan(timestamp);
        assertThat(paused.rowCount).as("the snapshot's row and one update").isEqualTo(3);
    }

    private void createViews(int viewCount, String retention) {
        waitForGateway();
        List<String> statements =
                new ArrayList<>(List.of("CREATE TABLE rates (id bigint PRIMARY KEY, divisor bigint)"));
        for (int index = 0; index < viewCount; index++) {
            statements.add(
                    "CREATE MATERIALIZED VIEW ratio_%d WITH (history_retention = '%s') AS SELECT %d / divisor FROM rates"
                            .formatted(index, retention, 100 + index));
        }
        SchemaChanger.runStatements(simulation, gateway, gateway.getCachedCatalog(), statements);
        simulation.runFor(Duration.ofSeconds(3));
        setDivisor(1);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void waitForGateway() {
        simulation.runFor(Duration.ofSeconds(1));
        gateway = engine.pickGateway();
        simulation.runUntil(gateway::isServing, TIMEOUT);
    }

    private long setDivisor(long divisor) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(
                ChangeShape.forInsert(
                        gateway.getCachedCatalog().getTable("rates").definition()),
                1,
                divisor);
        return simulation.runUntilComplete(gateway.beginTransaction().commit(builder.buildChunk()), TIMEOUT);
    }

    private Environment countHistoryReads(NodeRole role, Environment environment) {
        return new InterceptingEnvironment(environment) {
            @Override
            protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
                historyReadCount += role == NodeRole.GATEWAY && message.isResponseTo(HistoryRequest.TYPE) ? 1 : 0;
                return List.of(message);
            }
        };
    }
}
