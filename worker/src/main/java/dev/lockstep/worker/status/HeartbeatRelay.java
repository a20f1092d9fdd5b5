package dev.lockstep.worker.status;

import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.worker.topology.GroupTree;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends a worker's status up the {@link GroupTree} together with its descendants', and passes topologies down.
 *
 * <p>Roots, workers outside the serving layout and workers whose parents are silent report to all sequencers, so that
 * a new leader knows the workers at once.
 */
public final class HeartbeatRelay {
    private static final int PARENT_SILENCE_INTERVALS = 2;
    private static final int MAX_RELAYED_AGE_INTERVALS = 4;

    private final Messenger messenger;
    private final Environment environment;
    private final SequencerClient sequencers;
    private final Supplier<WorkerStatus> statusSource;
    private final Consumer<Topology> topologyListener;
    private final HeartbeatTable descendants;
    private Topology topology;
    private List<Address> parents = List.of();
    private int unansweredCount;

    /** Passes each topology that is newer than the last to {@code topologyListener}. */
    public HeartbeatRelay(
            Messenger messenger,
            SequencerClient sequencers,
            String pool,
            Supplier<WorkerStatus> statusSource,
            Consumer<Topology> topologyListener) {
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.sequencers = sequencers;
        this.topology = Topology.createEmpty(pool, 0);
        this.statusSource = statusSource;
        this.topologyListener = topologyListener;
        this.descendants = new HeartbeatTable(environment.getClock());
        messenger.register(Heartbeats.TYPE, this::handleHeartbeats);
        messenger.register(TopologyUpdate.TYPE, this::handleUpdate);
        environment.getScheduler().execute(this::sendHeartbeats);
    }

    private void sendHeartbeats() {
        long intervalMillis = getIntervalMillis();
        List<Heartbeats.Entry> entries =
                new ArrayList<>(descendants.retainRecent(MAX_RELAYED_AGE_INTERVALS * intervalMillis));
        entries.add(new Heartbeats.Entry(statusSource.get(), 0));
        List<Address> destinations = new ArrayList<>(parents);
        if (parents.isEmpty() || unansweredCount++ >= PARENT_SILENCE_INTERVALS) {
            destinations.addAll(sequencers.getSequencers());
        }
        messenger.multicast(destinations, Heartbeats.TYPE, new Heartbeats(topology.version(), entries));
        environment.getScheduler().schedule(Duration.ofMillis(intervalMillis), this::sendHeartbeats);
    }

    /** Without a layout all workers report directly, so the interval follows the leader's count of the nodes. */
    private long getIntervalMillis() {
        long maxMillis = Heartbeats.getIntervalMillis(topology);
        return topology.serving() != null
                ? maxMillis
                : Math.clamp(
                        sequencers.getHeartbeatInterval().toMillis() / 2, Heartbeats.MIN_INTERVAL_MILLIS, maxMillis);
    }

    private void handleHeartbeats(Address source, Heartbeats heartbeats) {
        if (!heartbeats.getPool().equals(topology.pool())) {
            // The sender's layout lists a former worker with this address.
            return;
        }
        descendants.addHeartbeats(heartbeats);
        // A worker that has restarted and knows less than its child cannot keep that child up to date.
        if (topology.version() >= heartbeats.topologyVersion()) {
            messenger.send(
                    source, TopologyUpdate.TYPE, TopologyUpdate.forReceiver(topology, heartbeats.topologyVersion()));
        }
    }

    private void handleUpdate(Address source, TopologyUpdate update) {
        if (parents.contains(source)) {
            unansweredCount = 0;
        }
        Topology received = update.topology();
        if (received == null || !received.pool().equals(topology.pool()) || received.version() <= topology.version()) {
            return;
        }
        topology = received;
        parents = List.of();
        Layout serving = received.serving();
        int groupIndex = serving == null ? -1 : serving.findGroup(messenger.getLocalAddress());
        if (serving != null && groupIndex >= 0) {
            parents = GroupTree.getParentReplicas(serving, groupIndex);
            messenger.multicast(GroupTree.getChildReplicas(serving, groupIndex), TopologyUpdate.TYPE, update);
        }
        topologyListener.accept(received);
    }
}
