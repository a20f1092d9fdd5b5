package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Merges payloads that have one destination and one stage, at a relay. Rows of one exchange with equal values add up, so
 * the partial aggregates of many shards shrink to one row per group. It needs no plan. One thread owns an instance.
 */
public final class PayloadCombiner {
    private final ValuePool pool = new ValuePool();
    private final Scratch scratch = new Scratch();
    private final ColumnCodec codec = new ColumnCodec();

    private record Sums(RowAccumulator accumulator, int measureCount) {}

    /** Returns a payload that has the same effect as all of {@code payloads}; it is empty if they cancel. */
    public byte[] combine(List<byte[]> payloads) {
        if (payloads.size() == 1) {
            return payloads.getFirst();
        }
        ByteWriter combined = new ByteWriter();
        Map<Integer, Sums> sumsByChannel = new TreeMap<>();
        try {
            for (byte[] payload : payloads) {
                addPayload(new ByteReader(payload), sumsByChannel, combined);
            }
            sumsByChannel.forEach((channel, sums) -> sums.accumulator()
                    .drain(rows -> Section.write(
                            combined,
                            channel,
                            body -> codec.encodeBatch(
                                    rows,
                                    pool,
                                    ExchangeOperator.writeShape(body, rows.getColumnCount(), sums.measureCount())))));
        } catch (ArithmeticException _) {
            // The overflowing weight must reach the operator, which then fails.
            combined.clear();
            payloads.forEach(combined::writeRaw);
        }
        scratch.release(0);
        pool.sweep();
        return combined.toByteArray();
    }

    private void addPayload(ByteReader payload, Map<Integer, Sums> sumsByChannel, ByteWriter combined) {
        while (payload.hasRemaining()) {
            int start = payload.getPosition();
            Section section = Section.readFrom(payload);
            if (section.channel() < Section.FIRST_EXCHANGE) {
                combined.writeRaw(payload.getArray(), start, payload.getPosition() - start);
                continue;
            }
            int valueCount = section.body().readVarintAsInt();
            int measureCount = section.body().readVarintAsInt();
            Batch rows = scratch.allocateBatch(valueCount + measureCount);
            codec.decodeBatch(section.body(), rows, pool);
            sumsByChannel
                    .computeIfAbsent(
                            section.channel(),
                            _ -> new Sums(new RowAccumulator(valueCount, measureCount, pool, scratch), measureCount))
                    .accumulator()
                    .addRows(rows);
            scratch.release(0);
        }
    }
}
