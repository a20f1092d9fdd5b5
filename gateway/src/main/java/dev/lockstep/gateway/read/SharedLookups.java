package dev.lockstep.gateway.read;

import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.query.RowScan;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lets the sessions that write one hot row share one lookup of it for each timestamp. Thread-safe. */
public final class SharedLookups {
    private static final int MAX_KEY_BYTES = 128;
    private static final int MAX_RESULT_BYTES = 4 << 10;
    private static final int MAX_ENTRY_COUNT = 1024;

    /** An empty result stands for a lookup that has failed or is too large to keep. */
    private final Map<Key, CompletableFuture<Optional<RowScan.Result>>> results = new ConcurrentHashMap<>();

    private record Key(int tableId, long timestamp, List<Integer> columns, ByteBuffer keys) {}

    /** Returns a scan that is equivalent to {@code ownScan}, which serves {@code request}. */
    public RowScan openScan(ReadRequest request, RowScan ownScan) {
        byte[] keys = request.keys();
        if (keys == null || keys.length > MAX_KEY_BYTES || !request.filter().equals(Expressions.TRUE)) {
            return ownScan;
        }
        Key key = new Key(request.relationId(), request.timestamp(), request.columns(), ByteBuffer.wrap(keys));
        AtomicBoolean isStarted = new AtomicBoolean();
        return () -> isStarted.getAndSet(true) ? ownScan.fetchPages() : fetchFirstPages(key, ownScan);
    }

    private CompletableFuture<RowScan.Result> fetchFirstPages(Key key, RowScan ownScan) {
        if (results.size() >= MAX_ENTRY_COUNT) {
            results.clear();
        }
        CompletableFuture<Optional<RowScan.Result>> shared = new CompletableFuture<>();
        CompletableFuture<Optional<RowScan.Result>> earlier = results.putIfAbsent(key, shared);
        if (earlier != null) {
            return earlier.thenCompose(
                    result -> result.map(CompletableFuture::completedFuture).orElseGet(ownScan::fetchPages));
        }
        return ownScan.fetchPages()
                .whenComplete((result, _) ->
                        shared.complete(Optional.ofNullable(result).filter(SharedLookups::isSmall)));
    }

    private static boolean isSmall(RowScan.Result result) {
        return result.isLast()
                && result.pages().stream().mapToLong(ReadPage::getSizeBytes).sum() <= MAX_RESULT_BYTES;
    }
}
