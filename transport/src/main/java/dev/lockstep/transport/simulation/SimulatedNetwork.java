package dev.lockstep.transport.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The links between simulated nodes. A healthy link delivers in order after 0.1 to 0.5 ms, at 1 GB/s. */
public final class SimulatedNetwork {
    /** Per-message probabilities. A reordered message is delayed by up to {@code maxReorderDelay}. */
    public record Faults(
            double lossProbability, double duplicateProbability, double reorderProbability, Duration maxReorderDelay) {
        public static final Faults NONE = new Faults(0, 0, 0, Duration.ZERO);
    }

    /** What one node has sent and received, and the number of nodes with which it did so. */
    public record Traffic(long messageCount, int peerCount) {}

    private record Route(Address source, Address destination) {}

    private record LinkKey(Route route, Lane lane) {}

    private static final class Link {
        long queuedBytes;
        long lastDeliveryNanos;
    }

    private static final class Endpoint {
        final SimulatedNode node;
        final Set<Address> peers = new HashSet<>();
        long messageCount;
        long extraDelayNanos;

        Endpoint(SimulatedNode node) {
            this.node = node;
        }

        void countMessage(Address peer) {
            messageCount++;
            peers.add(peer);
        }
    }

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<Address, Endpoint> endpoints = new HashMap<>();
    private final Map<LinkKey, Link> links = new HashMap<>();
    private final Set<Route> blockedRoutes = new HashSet<>();
    private Faults faults = Faults.NONE;

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    public void setFaults(Faults newFaults) {
        faults = newFaults;
    }

    /** Drops what {@code sources} send to {@code destinations}; the other direction is unaffected. */
    public void blockOneWay(Collection<Address> sources, Collection<Address> destinations) {
        for (Address source : sources) {
            for (Address destination : destinations) {
                if (!source.equals(destination)) {
                    blockedRoutes.add(new Route(source, destination));
                }
            }
        }
    }

    /** Drops all messages between the two sides. */
    public void partition(Collection<Address> firstSide, Collection<Address> secondSide) {
        blockOneWay(firstSide, secondSide);
        blockOneWay(secondSide, firstSide);
    }

    /** Ends all partitions; {@link Faults} and delays stay. */
    public void heal() {
        blockedRoutes.clear();
    }

    /** Adds {@code delay} to each message from or to {@code address}. */
    public void setExtraDelay(Address address, Duration delay) {
        getEndpoint(address).extraDelayNanos = delay.toNanos();
    }

    /** Returns the traffic of {@code address} since the last {@link #resetTraffic}. */
    public Traffic getTraffic(Address address) {
        Endpoint endpoint = getEndpoint(address);
        return new Traffic(endpoint.messageCount, endpoint.peers.size());
    }

    public void resetTraffic() {
        for (Endpoint endpoint : endpoints.values()) {
            endpoint.messageCount = 0;
            endpoint.peers.clear();
        }
    }

    void attachNode(SimulatedNode node) {
        checkArgument(!endpoints.containsKey(node.getAddress()), "address=%s is in use", node.getAddress());
        endpoints.put(node.getAddress(), new Endpoint(node));
    }

    /** Forgets the connections of a killed process. */
    void resetQueues(Address address) {
        links.keySet().removeIf(key -> key.route.source.equals(address) || key.route.destination.equals(address));
    }

    long getQueuedBytes(Address source, Address destination, Lane lane) {
        Link link = links.get(new LinkKey(new Route(source, destination), lane));
        return link == null ? 0 : link.queuedBytes;
    }

    void sendMessage(Address source, Address destination, Lane lane, byte[] message) {
        checkArgument(message.length <= Network.MAX_MESSAGE_BYTES, "sizeBytes=%s is too large", message.length);
        getEndpoint(source).countMessage(destination);
        Route route = new Route(source, destination);
        Endpoint target = endpoints.get(destination);
        if (target == null || blockedRoutes.contains(route) || random.nextDouble() < faults.lossProbability) {
            return;
        }
        Link link = links.computeIfAbsent(new LinkKey(route, lane), _ -> new Link());
        if (link.queuedBytes < Network.MAX_QUEUED_BYTES) {
            enqueueMessage(source, target, link, message);
            if (random.nextDouble() < faults.duplicateProbability) {
                enqueueMessage(source, target, link, message);
            }
        }
    }

    private void enqueueMessage(Address source, Endpoint target, Link link, byte[] message) {
        long latencyNanos =
                random.nextLong(100_000, 500_000) + getEndpoint(source).extraDelayNanos + target.extraDelayNanos;
        link.lastDeliveryNanos =
                Math.max(link.lastDeliveryNanos, simulation.getNanos() + latencyNanos) + message.length;
        long deliveryNanos = link.lastDeliveryNanos;
        if (random.nextDouble() < faults.reorderProbability) {
            deliveryNanos += random.nextLong(faults.maxReorderDelay.toNanos() + 1);
        }
        link.queuedBytes += message.length;
        simulation.scheduleAt(deliveryNanos, () -> {
            SimulatedEnvironment process = target.node.getProcess();
            if (process == null) {
                link.queuedBytes -= message.length;
                return;
            }
            process.runTask(() -> {
                link.queuedBytes -= message.length;
                target.countMessage(source);
                process.receiveMessage(source, message);
            });
        });
    }

    private Endpoint getEndpoint(Address address) {
        Endpoint endpoint = endpoints.get(address);
        if (endpoint == null) {
            throw new IllegalArgumentException("address=%s is not a simulated node".formatted(address));
        }
        return endpoint;
    }
}
