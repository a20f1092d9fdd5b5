package dev.lockstep.backup.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.manifest.BlobBundle;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.Lane;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads blobs of a base's state by id. Calls block. */
public final class BaseBlobs implements ObjectStore {
    private final Archive archive;
    private final Base base;
    private final Map<BlobId, String> packNames = new HashMap<>();

    /** The blobs of the pack that was read last. A manifest's pages are adjacent. */
    private final Map<BlobId, byte[]> cachedBlobs = new HashMap<>();

    public BaseBlobs(Archive archive, Base base) {
        this.archive = archive;
        this.base = base;
        base.statePacks().forEach(pack -> pack.blobs().forEach(blob -> packNames.put(blob, pack.name())));
    }

    public BlobBundle readBundle(BlobId root) {
        return BlobBundle.fromTree(ManifestTree.EMPTY.readVersion(this, root).join());
    }

    /** Passes each blob of {@code ids} to {@code receiver} once. */
    public void readBlobs(Set<BlobId> ids, Consumer<Blob> receiver) {
        Set<BlobId> unreadIds = new HashSet<>(ids);
        archive.readPacks(ids.stream().map(this::getPackName).distinct().toList(), blob -> {
            if (unreadIds.remove(blob.id())) {
                receiver.accept(blob);
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane) {
        if (!cachedBlobs.containsKey(slice.blob())) {
            cachedBlobs.clear();
            archive.readPacks(List.of(getPackName(slice.blob())), blob -> cachedBlobs.put(blob.id(), blob.data()));
        }
        byte[] data = requireNonNull(cachedBlobs.get(slice.blob()));
        return completedFuture(
                Arrays.copyOfRange(data, slice.offset(), Math.min(data.length, slice.offset() + slice.length())));
    }

    @Override
    public CompletableFuture<?> writeBlob(BlobId blob, byte[] data, BlobKind kind) {
        throw new UnsupportedOperationException("a base is immutable");
    }

    private String getPackName(BlobId blob) {
        String name = packNames.get(blob);
        if (name == null) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "baseNumber=%d of %s lacks blob=%s", base.number(), archive, blob);
        }
        return name;
    }
}
