package dev.lockstep.gateway.snapshot;

import com.google.common.base.Suppliers;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.PoolReaders;
import dev.lockstep.gateway.read.TimestampHolds;
import dev.lockstep.query.RowScan;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The parts of a gateway that snapshots and bases use. Confined to the event loop. */
public record ExportContext(
        Environment environment,
        SequencerClient sequencer,
        CatalogCache catalogs,
        PoolReaders pools,
        TimestampHolds holds,
        ExportReader reader) {
    public ExportContext(
            Environment environment,
            SequencerClient sequencer,
            CatalogCache catalogs,
            PoolReaders pools,
            TimestampHolds holds) {
        this(
                environment,
                sequencer,
                catalogs,
                pools,
                holds,
                new ExportReader(environment, new ObjectClient(environment, sequencer.getLogClient())));
    }

    /** Returns a thread-safe scan, which runs on the event loop and calls {@code opener} for its first pages. */
    RowScan openLazyScan(Supplier<CompletableFuture<RowScan>> opener) {
        Supplier<CompletableFuture<RowScan>> scan = Suppliers.memoize(opener::get);
        return () ->
                EventLoopCalls.callOnEventLoop(environment, () -> scan.get().thenCompose(RowScan::fetchPages));
    }
}
