package dev.lockstep.benchmarks.workload;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Packs generated transactions into submissions: one segment of whole transactions, or the chunks of a large one. */
public final class TransactionBuffer {
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Consumer<List<ChangeSegment>> submissionHandler;
    private final List<ChangeSegment> chunks = new ArrayList<>();
    private @Nullable JsonTransactionReader jsonReader;

    public TransactionBuffer(Consumer<List<ChangeSegment>> submissionHandler) {
        this.submissionHandler = submissionHandler;
    }

    /** Returns the pool of the words. Each {@link #addChange} invalidates the handles that are not retained. */
    public ValuePool getPool() {
        return builder.getPool();
    }

    public void addChange(ChangeShape shape, long... words) {
        builder.addChange(shape, words);
        buildIfFull();
    }

    /** Returns the reader whose transactions go into this buffer. */
    JsonTransactionReader getJsonReader(Function<String, TargetTable> tables) {
        if (jsonReader == null) {
            jsonReader = new JsonTransactionReader(builder, tables, this::buildIfFull);
        }
        return jsonReader;
    }

    private void buildIfFull() {
        if (builder.isFull()) {
            flush();
        }
        if (builder.isFull()) {
            chunks.add(builder.buildChunk());
        }
    }

    /** Generates and commits one transaction, and returns false if the generator has ended. */
    public boolean appendTransaction(TransactionGenerator generator, long nowMicros) {
        if (!generator.generateTransaction(this, nowMicros)) {
            return false;
        }
        builder.commitTransaction();
        if (!chunks.isEmpty() || builder.isFull()) {
            flush();
        }
        return true;
    }

    /** Submits the committed transactions. */
    public void flush() {
        if (builder.getTransactionCount() > 0) {
            chunks.add(builder.buildSegment());
            submissionHandler.accept(List.copyOf(chunks));
            chunks.clear();
        }
    }
}
