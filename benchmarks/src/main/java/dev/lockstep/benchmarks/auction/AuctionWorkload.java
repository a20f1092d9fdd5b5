package dev.lockstep.benchmarks.auction;

import dev.lockstep.benchmarks.workload.ExampleWorkload;
import dev.lockstep.benchmarks.workload.TextDomain;
import dev.lockstep.benchmarks.workload.TransactionBuffer;
import dev.lockstep.benchmarks.workload.TransactionGenerator;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The workload of examples/auction, with the proportions of Nexmark: of 50 events, one is a new person, three are new
 * auctions and the rest are bids. Half of the bids go to one hot auction, and the others to the 100 newest.
 */
public final class AuctionWorkload extends ExampleWorkload {
    private static final double PEAK_RATE_AT_SCALE_1 = 300_000;
    private static final int EVENTS_PER_PERSON = 50;
    private static final int AUCTIONS_PER_PERSON = 3;
    private static final int OPEN_AUCTION_COUNT = 100;
    private static final int ACTIVE_PERSON_COUNT = 1000;
    private static final long AUCTION_DURATION_MICROS = 20_000_000;
    private static final TextDomain STATES = new TextDomain("AZ CA ID OR WA WY");
    private static final TextDomain CHANNELS = new TextDomain("web android iphone partner_network", 4, 3, 2, 1);

    private final double scale;
    private final long seed;

    public AuctionWorkload(double scale, long seed) {
        super("auction");
        this.scale = scale;
        this.seed = seed;
    }

    @Override
    public double getPeakRate() {
        return PEAK_RATE_AT_SCALE_1 * scale;
    }

    @Override
    public TransactionGenerator createLoadGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount) {
        return (_, _) -> false;
    }

    @Override
    public TransactionGenerator createTrafficGenerator(
            Function<String, TableDefinition> tables, int partIndex, int partCount, double rate) {
        return new Events(tables, new SplittableRandom(seed + partIndex), partIndex, partCount);
    }

    /** One producer's events. Its people and auctions have the ids that are congruent to its index. */
    private static final class Events implements TransactionGenerator {
        private final ChangeShape personInsert;
        private final ChangeShape auctionInsert;
        private final ChangeShape bidInsert;
        private final RandomGenerator random;
        private final int partIndex;
        private final int partCount;
        private long eventCount;
        private long personCount;
        private long auctionCount;

        Events(Function<String, TableDefinition> tables, RandomGenerator random, int partIndex, int partCount) {
            this.personInsert = ChangeShape.forInsert(tables.apply("people"));
            this.auctionInsert = ChangeShape.forInsert(tables.apply("auctions"));
            this.bidInsert = ChangeShape.forInsert(tables.apply("bids"));
            this.random = random;
            this.partIndex = partIndex;
            this.partCount = partCount;
        }

        @Override
        public boolean generateTransaction(TransactionBuffer buffer, long nowMicros) {
            long position = eventCount++ % EVENTS_PER_PERSON;
            ValuePool pool = buffer.getPool();
            if (position == 0) {
                long personId = toId(personCount++);
                buffer.addChange(
                        personInsert,
                        personId,
                        TextWords.fromString("Person " + personId, pool),
                        STATES.drawWord(random, pool),
                        nowMicros);
            } else if (position <= AUCTIONS_PER_PERSON) {
                buffer.addChange(
                        auctionInsert,
                        toId(auctionCount++),
                        drawRecentId(personCount, ACTIVE_PERSON_COUNT),
                        random.nextInt(10, 15),
                        nowMicros,
                        nowMicros + random.nextLong(AUCTION_DURATION_MICROS));
            } else {
                long hotAuctionId = toId((auctionCount - 1) / OPEN_AUCTION_COUNT * OPEN_AUCTION_COUNT);
                buffer.addChange(
                        bidInsert,
                        random.nextBoolean() ? hotAuctionId : drawRecentId(auctionCount, OPEN_AUCTION_COUNT),
                        drawRecentId(personCount, ACTIVE_PERSON_COUNT),
                        Math.round(Math.pow(10, random.nextDouble(2, 8))),
                        CHANNELS.drawWord(random, pool),
                        nowMicros);
            }
            return true;
        }

        private long drawRecentId(long count, int recentCount) {
            return toId(random.nextLong(Math.max(0, count - recentCount), count));
        }

        private long toId(long number) {
            return number * partCount + partIndex;
        }
    }
}
