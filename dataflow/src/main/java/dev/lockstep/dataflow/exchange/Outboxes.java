package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's outbox for each stage. Rows that stay on their shard skip the exchange, so an exchange can have output
 * before its stage. That output still travels in its own stage, so that the payloads of two replicas have equal sums.
 */
public final class Outboxes {
    private final int shardCount;
    private final ValuePool pool;
    private final ColumnCodec codec = new ColumnCodec();
    private final List<Outbox> outboxes = new ArrayList<>();

    public Outboxes(int shardCount, ValuePool pool) {
        this.pool = pool;
        this.shardCount = shardCount;
    }

    /** Returns the codec that the shard's exchanges share. */
    ColumnCodec getCodec() {
        return codec;
    }

    public Outbox getOutbox(int stage) {
        while (outboxes.size() <= stage) {
            outboxes.add(new Outbox(shardCount, pool));
        }
        return outboxes.get(stage);
    }
}
