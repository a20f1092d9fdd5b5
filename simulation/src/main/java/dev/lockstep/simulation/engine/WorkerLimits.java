package dev.lockstep.simulation.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Draws the workers' limits, and observes when a view exceeds them, independently of the coordinator's classification. */
final class WorkerLimits {
    private final Simulation simulation;
    private final Duration observationWindow;
    private final Map<Address, Long> maxJoinPairs = new HashMap<>();
    private final Map<Address, Long> lastFailureMillis = new HashMap<>();
    private @Nullable Long fixedMaxJoinPairs;

    WorkerLimits(Simulation simulation, Duration observationWindow) {
        this.simulation = simulation;
        this.observationWindow = observationWindow;
    }

    void setMaxJoinPairs(long limit) {
        fixedMaxJoinPairs = limit;
    }

    /** Returns another limit at each start of {@code worker}. Only {@link BankRelation#PAIRS} can exceed it. */
    ResourceLimits chooseLimits(Address worker) {
        long limit = fixedMaxJoinPairs != null
                ? fixedMaxJoinPairs
                : 32L << simulation.getRandom().nextInt(5);
        maxJoinPairs.put(worker, limit);
        return new ResourceLimits(Long.MAX_VALUE, limit, Long.MAX_VALUE);
    }

    /** Returns the environment for a new worker process, which records the failures that the process proposes. */
    Environment observeWorker(Environment environment) {
        lastFailureMillis.remove(environment.getNetwork().getLocalAddress());
        return new InterceptingEnvironment(environment) {
            @Override
            protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
                return List.of(message);
            }

            @Override
            protected void observeSent(WireMessage message) {
                if (message.typeId() == CoordinatorClient.PROPOSE_FAILURE.id()
                        && new String(message.body(), ISO_8859_1).contains("exceeds max_join_pairs=")) {
                    lastFailureMillis.put(getLocalAddress(), simulation.getWallMillis());
                }
            }
        };
    }

    /** Returns whether {@code worker} has lower limits than {@code other}. */
    boolean hasLowerLimits(Address worker, Address other) {
        return maxJoinPairs.getOrDefault(worker, 0L) < maxJoinPairs.getOrDefault(other, 0L);
    }

    /** Returns whether a view has exceeded the current limits of {@code worker} within {@code observationWindow}. */
    boolean hasExceededLimits(Address worker) {
        Long failureMillis = lastFailureMillis.get(worker);
        return failureMillis != null && simulation.getWallMillis() - failureMillis <= observationWindow.toMillis();
    }
}
