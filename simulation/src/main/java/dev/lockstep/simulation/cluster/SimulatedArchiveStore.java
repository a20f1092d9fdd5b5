package dev.lockstep.simulation.cluster;

import dev.lockstep.storage.archive.ArchiveLocation;
import dev.lockstep.storage.archive.ArchiveStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An archive's server. A request takes time, and a failed one may have taken effect. */
public final class SimulatedArchiveStore {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final NavigableMap<String, byte[]> mountPointObjects = new ConcurrentSkipListMap<>();
    private final Simulation simulation;
    private final String locationName;
    private Predicate<Address> isUnmountedOn = _ -> false;
    private double failureProbability;
    private @Nullable String refusedPrefix;
    private long capacityBytes = Long.MAX_VALUE;
    private Predicate<Address> isUnreachableFrom = _ -> false;

    public SimulatedArchiveStore(Simulation simulation) {
        this(simulation, "simulated");
    }

    public SimulatedArchiveStore(Simulation simulation, String locationName) {
        this.locationName = locationName;
        this.simulation = simulation;
    }

    /** Returns the stored objects, which a test may damage. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    public void setFailureProbability(double probability) {
        failureProbability = probability;
    }

    /** Refuses to create the objects whose names start with {@code prefix}, or with null none. */
    public void setRefusedPrefix(@Nullable String prefix) {
        refusedPrefix = prefix;
    }

    public long getUsedBytes() {
        return objects.values().stream().mapToLong(bytes -> bytes.length).sum();
    }

    public void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    public void setUnreachableFrom(Predicate<Address> isCutOff) {
        isUnreachableFrom = isCutOff;
    }

    /** Lets the requests of some machines succeed in a mount point, which is empty at first and which the others do not see. */
    public void setUnmountedOn(Predicate<Address> isUnmounted) {
        isUnmountedOn = isUnmounted;
    }

    /** Returns the location for a simulated process, or with null one that answers at once. */
    public ArchiveLocation getLocation(@Nullable Environment client) {
        return new Connection(client);
    }

    private final class Connection implements ArchiveLocation, ArchiveStore {
        private final @Nullable Environment client;

        Connection(@Nullable Environment client) {
            this.client = client;
        }

        @Override
        public ArchiveStore openStore() {
            return this;
        }

        @Override
        public String formatLocation() {
            return locationName;
        }

        @Override
        public boolean createObject(String name, byte[] bytes) throws IOException {
            if (refusedPrefix != null && name.startsWith(refusedPrefix)) {
                throw new IOException("Permission denied");
            }
            checkSpace(bytes);
            return sendRequest(() -> selectObjects().putIfAbsent(name, bytes) == null);
        }

        @Override
        public void replaceObject(String name, byte[] bytes) throws IOException {
            checkSpace(bytes);
            sendRequest(() -> selectObjects().put(name, bytes) == null);
        }

        @Override
        public Optional<byte[]> readObject(String name) throws IOException {
            return sendRequest(() -> Optional.ofNullable(selectObjects().get(name)));
        }

        @Override
        public List<String> listFileNames(String directory, String afterFileName, String beforeFileName)
                throws IOException {
            String prefix = directory + "/";
            return sendRequest(() ->
                    selectObjects()
                            .subMap(prefix + afterFileName, false, prefix + beforeFileName, false)
                            .keySet()
                            .stream()
                            .map(name -> name.substring(prefix.length()))
                            .toList());
        }

        @Override
        public void deleteObject(String name) throws IOException {
            sendRequest(() -> selectObjects().remove(name) == null);
        }

        @Override
        public String toString() {
            return formatLocation();
        }

        private NavigableMap<String, byte[]> selectObjects() {
            return client != null && isUnmountedOn.test(client.getNetwork().getLocalAddress())
                    ? mountPointObjects
                    : objects;
        }

        private void checkSpace(byte[] bytes) throws IOException {
            if (capacityBytes != Long.MAX_VALUE && getUsedBytes() + bytes.length > capacityBytes) {
                throw new IOException("No space left on device");
            }
        }

        private <T> T sendRequest(Supplier<T> request) throws IOException {
            crossNetwork();
            T response = request.get();
            crossNetwork();
            return response;
        }

        private void crossNetwork() throws IOException {
            if (client == null) {
                return;
            }
            CompletableFuture<Boolean> arrival = new CompletableFuture<>();
            RandomGenerator random = simulation.getRandom();
            int maxDelayMillis = random.nextDouble() < failureProbability ? 5_000 : 20;
            client.getScheduler()
                    .schedule(Duration.ofMillis(random.nextInt(maxDelayMillis)), () -> arrival.complete(true));
            client.waitUntilDone(arrival);
            if (random.nextDouble() < failureProbability
                    || isUnreachableFrom.test(client.getNetwork().getLocalAddress())) {
                throw new IOException("the simulated connection has failed");
            }
        }
    }
}
