package dev.lockstep.storage.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.storage.ObjectClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes those pages of one level of a {@link ManifestTree} that its base does not have. */
final class PageUpload<P> {
    private static final int MAX_PARALLEL_WRITE_COUNT = 32;

    private final ObjectClient client;
    private final Function<P, byte[]> encoder;
    private final Map<P, BlobId> blobsByPage = new HashMap<>();
    private final Deque<P> unsentPages = new ArrayDeque<>();
    private int pendingCount;

    PageUpload(ObjectClient client, Map<BlobId, P> basePages, Function<P, byte[]> encoder) {
        this.client = client;
        this.encoder = encoder;
        basePages.forEach((blob, page) -> blobsByPage.put(page, blob));
    }

    /** Adds {@code pages} to {@code storedPages}, and passes on their ids. Calls must not overlap. */
    void writePages(List<P> pages, Map<BlobId, P> storedPages, Consumer<List<BlobId>> receiver) {
        pages.stream().filter(page -> !blobsByPage.containsKey(page)).distinct().forEach(unsentPages::add);
        sendPages(() -> {
            List<BlobId> blobs = new ArrayList<>();
            for (P page : pages) {
                blobs.add(requireNonNull(blobsByPage.get(page)));
                storedPages.put(blobs.getLast(), page);
            }
            receiver.accept(blobs);
        });
    }

    private void sendPages(Runnable listener) {
        if (unsentPages.isEmpty()) {
            listener.run();
            return;
        }
        List<P> batch = Stream.generate(unsentPages::remove)
                .limit(Math.min(unsentPages.size(), MAX_PARALLEL_WRITE_COUNT))
                .toList();
        pendingCount = batch.size();
        for (P page : batch) {
            client.writeObject(encoder.apply(page), BlobKind.CHECKPOINT, object -> {
                blobsByPage.put(page, Iterables.getOnlyElement(object.blobs()));
                if (--pendingCount == 0) {
                    sendPages(listener);
                }
            });
        }
    }
}
