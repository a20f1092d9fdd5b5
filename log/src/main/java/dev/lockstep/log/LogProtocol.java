package dev.lockstep.log;

import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests that log nodes serve. */
public final class LogProtocol {
    /** Stores a blob; the response follows the fsync. Idempotent. */
    public record WriteRequest(BlobId blob, BlobKind kind, ByteBuffer data) {}

    /** The bytes of a slice, cut off at the end of the blob, or null if the node has no intact copy. */
    public record ReadResponse(@Nullable ByteBuffer data) {}

    /** Asks which of {@code blobs} the node lacks. */
    public record InventoryRequest(List<BlobId> blobs) {}

    /**
     * The version of the node's membership view, the live blobs of the request that it does not store, and those whose
     * copies it has yet to read.
     */
    public record InventoryResponse(long viewVersion, Set<BlobId> missingBlobs, Set<BlobId> uncheckedBlobs) {}

    public static final RpcType<InventoryRequest, InventoryResponse> INVENTORY =
            RpcType.of(104, Lane.BULK, InventoryRequest.class, InventoryResponse.class);

    private static final RpcType<WriteRequest, Empty> LIVE_WRITE =
            RpcType.of(100, Lane.LIVE, WriteRequest.class, Empty.class);
    private static final RpcType<WriteRequest, Empty> BULK_WRITE =
            RpcType.of(101, Lane.BULK, WriteRequest.class, Empty.class);
    private static final RpcType<BlobSlice, ReadResponse> LIVE_READ =
            RpcType.of(102, Lane.LIVE, BlobSlice.class, ReadResponse.class);
    private static final RpcType<BlobSlice, ReadResponse> BULK_READ =
            RpcType.of(103, Lane.BULK, BlobSlice.class, ReadResponse.class);

    private LogProtocol() {}

    public static RpcType<WriteRequest, Empty> getWriteType(Lane lane) {
        return lane == Lane.LIVE ? LIVE_WRITE : BULK_WRITE;
    }

    public static RpcType<BlobSlice, ReadResponse> getReadType(Lane lane) {
        return lane == Lane.LIVE ? LIVE_READ : BULK_READ;
    }
}
