package dev.lockstep.gateway.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A page of a scan.
 *
 * @param batches rows as {@link ColumnCodec#encodeBatch} writes them
 * @param nextPage reads the following page, any number of times; null on the last page
 */
public record RowPage(List<byte[]> batches, @Nullable Supplier<CompletableFuture<RowPage>> nextPage) {
    public void appendTo(Batch rows, ValuePool pool) {
        ColumnCodec codec = new ColumnCodec();
        for (byte[] batch : batches) {
            codec.decodeBatch(new ByteReader(batch), rows, pool);
        }
    }
}
