package dev.lockstep.query;

import dev.lockstep.dataflow.read.ReadPage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A scan in progress. It holds no resources, so the caller may abandon it. */
public interface RowScan {
    /** Fetches the next pages. One call may be outstanding, and none may follow the last result. */
    CompletableFuture<Result> fetchPages();

    /** Pages of any of the shards. */
    record Result(List<ReadPage> pages, boolean isLast) {}
}
