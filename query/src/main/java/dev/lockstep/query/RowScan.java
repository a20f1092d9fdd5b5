package dev.lockstep.query;

import dev.lockstep.dataflow.read.ReadPage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A scan in progress. It holds nothing but heap, so the caller may abandon it. */
public interface RowScan {
    /** Fetches the next pages. One call may be outstanding, and none may follow the last result. */
    CompletableFuture<Result> fetchPages();

    /**
     * Pages of any of the shards.
     *
     * @param retainedBytes the heap that the scan keeps for its later pages, which the caller accounts for
     */
    record Result(List<ReadPage> pages, boolean isLast, long retainedBytes) {
        public Result(List<ReadPage> pages, boolean isLast) {
            this(pages, isLast, 0);
        }
    }
}
