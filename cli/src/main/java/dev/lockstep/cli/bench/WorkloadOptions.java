package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.auction.AuctionWorkload;
import dev.lockstep.benchmarks.inventory.InventoryWorkload;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.benchmarks.workload.FileWorkload;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a benchmark's workload. */
final class WorkloadOptions {
    enum Name {
        TREASURY,
        AUCTION,
        INVENTORY
    }

    @Option(names = "--workload", description = "One of: ${COMPLETION-CANDIDATES}.")
    private Name name = Name.TREASURY;

    @Option(names = "--scale", description = "For treasury, 1 is 40 million accounts and 300,000 transactions/s.")
    private double scale = 0.1;

    @Option(names = "--seed", description = "The seed of the data and the traffic.")
    private long seed = 1;

    @Option(names = "--fx-ticks", description = "For treasury: 150 foreign currencies, and 420 rate changes a second.")
    private boolean hasPriceTicks;

    @Option(names = "--schema", paramLabel = "FILE", description = "Instead of --workload: CREATE TABLE statements.")
    private @Nullable Path schemaFile;

    @Option(names = "--views", paramLabel = "FILE", description = "With --schema: CREATE MATERIALIZED VIEW statements.")
    private @Nullable Path viewsFile;

    @Option(
            names = "--transactions",
            paramLabel = "FILE",
            description = "With --schema: the traffic, one JSON transaction on each line.")
    private @Nullable Path trafficFile;

    @Option(
            names = "--initial-data",
            paramLabel = "FILE",
            description = "With --schema: transactions to send before the traffic.")
    private @Nullable Path initialDataFile;

    /** With {@code isLoaded}, the traffic differs from that of earlier runs on the same data. */
    Workload createWorkload(boolean isLoaded) {
        if (hasPriceTicks && (name != Name.TREASURY || schemaFile != null)) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "--fx-ticks needs the treasury workload");
        }
        if (schemaFile != null && viewsFile != null && trafficFile != null) {
            return new FileWorkload(schemaFile, viewsFile, initialDataFile, trafficFile);
        }
        if (schemaFile != null || viewsFile != null || trafficFile != null || initialDataFile != null) {
            throw new LockstepException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "a workload from files needs --schema, --views and --transactions");
        }
        long firstTransactionId = isLoaded ? ThreadLocalRandom.current().nextLong(1, 1 << 20) << 32 : 0;
        return switch (name) {
            case TREASURY -> new TreasuryWorkload(scale, seed, firstTransactionId, hasPriceTicks);
            case AUCTION -> new AuctionWorkload(scale, seed);
            case INVENTORY -> new InventoryWorkload(scale, seed + firstTransactionId);
        };
    }
}
