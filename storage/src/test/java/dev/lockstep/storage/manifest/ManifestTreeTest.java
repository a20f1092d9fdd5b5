package dev.lockstep.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.manifest.ManifestTree.Content;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ManifestTreeTest {
    private static final long UPTIME_MILLIS = 1;

    private final InMemoryStorage storage = new InMemoryStorage();
    private final GarbageCollector collector = new GarbageCollector(storage);
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000, 200_000})
    void writesReadsAndTracesOnlyTheChangedPages(int objectCount) {
        List<BlobId> objects = createObjects(objectCount);
        ManifestTree base = storage.writeTree(ManifestTree.EMPTY, createContent(objects));
        ManifestTree baseOfPeer =
                ManifestTree.EMPTY.readVersion(storage, base.getRoot()).join();
        leaseTrees(List.of(base)).join();
        storage.writtenBytes = 0;
        storage.readBytes = 0;

        objects.subList(0, objectCount / 100).clear();
        objects.addAll(objects.size() / 2, createObjects(10));
        ManifestTree next = storage.writeTree(base, createContent(objects));
        leaseTrees(List.of(next)).join();

        assertThat(baseOfPeer.readVersion(storage, next.getRoot()).join().getPayload())
                .isEqualTo(createContent(objects).payload());
        assertThat(storage.writtenBytes).isLessThan(300_000);
        assertThat(storage.readBytes).isLessThanOrEqualTo(2 * storage.writtenBytes);
    }

    @Test
    void retainsExactlyWhatTheLeasedVersionsReach() {
        List<BlobId> objects = createObjects(2_000);
        Set<BlobId> allObjects = new HashSet<>();
        Map<ManifestTree, List<BlobId>> leasedVersions = new LinkedHashMap<>();
        ManifestTree tree = ManifestTree.EMPTY;
        for (int version = 0; version < 40; version++) {
            objects.removeIf(_ -> random.nextInt(1_000) == 0);
            objects.addAll(random.nextInt(objects.size()), createObjects(5));
            allObjects.addAll(objects);
            tree = storage.writeTree(tree, createContent(objects));
            leasedVersions.keySet().removeIf(_ -> random.nextInt(3) == 0);
            leasedVersions.put(tree, List.copyOf(objects));

            leaseTrees(leasedVersions.keySet()).join();
            storage.blobs.keySet().removeIf(blob -> !collector.isLeased(blob));

            Set<BlobId> expected =
                    leasedVersions.values().stream().flatMap(List::stream).collect(Collectors.toSet());
            assertThat(allObjects).allMatch(blob -> collector.isLeased(blob) == expected.contains(blob));
            leasedVersions.forEach((leased, blobs) -> assertThat(ManifestTree.EMPTY
                            .readVersion(storage, leased.getRoot())
                            .join()
                            .getPayload())
                    .isEqualTo(createContent(blobs).payload()));
        }
        leaseTrees(List.of()).join();
        assertThat(storage.blobs.keySet()).isNotEmpty().noneMatch(collector::isLeased);
    }

    @Test
    void keepsThePreviousLeasesWhileAManifestIsUnreadable() {
        List<BlobId> objects = createObjects(2_000);
        leaseTrees(List.of(storage.writeTree(ManifestTree.EMPTY, createContent(objects))))
                .join();
        ManifestTree next = storage.writeTree(ManifestTree.EMPTY, createContent(objects.subList(1, 2_000)));
        Map<BlobId, byte[]> allBlobs = new HashMap<>(storage.blobs);
        storage.blobs.keySet().retainAll(Set.of(next.getRoot()));

        assertThat(leaseTrees(List.of(next))).isCompletedExceptionally();
        assertThat(objects).allMatch(collector::isLeased);

        storage.blobs.putAll(allBlobs);
        leaseTrees(List.of(next)).join();
        assertThat(objects).filteredOn(blob -> !collector.isLeased(blob)).containsExactly(objects.getFirst());
    }

    @Test
    void retainsWeakBlobsOnlyByRangeAndNewerBlobsAlways() {
        List<BlobId> history = createObjects(2);
        ManifestTree tree = storage.writeTree(ManifestTree.EMPTY, new Content(new byte[0], List.of(), history));

        collector
                .updateLeases(
                        List.of(new Lease(List.of(tree.getRoot()), BlobRanges.of(history.subList(1, 2)))),
                        UPTIME_MILLIS)
                .join();

        assertThat(history).filteredOn(collector::isLeased).containsExactly(history.getLast());
        assertThat(collector.isLeased(BlobId.forWriter(3, UPTIME_MILLIS, 0))).isTrue();
    }

    private CompletableFuture<Void> leaseTrees(Collection<ManifestTree> trees) {
        return collector.updateLeases(
                trees.stream()
                        .map(tree -> new Lease(List.of(tree.getRoot()), BlobRanges.EMPTY))
                        .toList(),
                UPTIME_MILLIS);
    }

    private List<BlobId> createObjects(int count) {
        return random.longs(count)
                .mapToObj(id -> BlobId.forWriter(2, 0, id))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static Content createContent(List<BlobId> objects) {
        return new Content(new ObjectLocator(objects).encode(), List.copyOf(objects), List.of());
    }
}
