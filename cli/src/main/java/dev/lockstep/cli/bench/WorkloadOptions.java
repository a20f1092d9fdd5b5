package dev.lockstep.cli.bench;

import dev.lockstep.benchmarks.auction.AuctionWorkload;
import dev.lockstep.benchmarks.inventory.InventoryWorkload;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.benchmarks.workload.Workload;
import java.util.concurrent.ThreadLocalRandom;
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

    /** With {@code isLoaded}, the traffic differs from that of earlier runs on the same data. */
    Workload createWorkload(boolean isLoaded) {
        long firstTransactionId = isLoaded ? ThreadLocalRandom.current().nextLong(1, 1 << 20) << 32 : 0;
        return switch (name) {
            case TREASURY -> new TreasuryWorkload(scale, seed, firstTransactionId);
            case AUCTION -> new AuctionWorkload(scale, seed);
            case INVENTORY -> new InventoryWorkload(scale, seed + firstTransactionId);
        };
    }
}
