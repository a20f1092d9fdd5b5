package dev.lockstep.gateway.read;

import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The feed history of one or more pools. */
public interface HistoryReader {
    /** See {@link dev.lockstep.worker.client.WorkerClient#readHistory}. */
    CompletableFuture<List<CompletedTimestamp>> readHistory(ViewSelection selection, long afterTimestamp, int maxBytes);
}
