package dev.lockstep.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.control.ControlRecord;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.exchange.PayloadCombiner;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two replicas of every shard. Each receiver takes each payload from a random replica, sometimes through a combining relay,
 * and the replicas' outputs must have equal checksums.
 */
final class ReplicatedEngine implements AutoCloseable {
    private static final int REPLICA_COUNT = 2;

    private final Random random;
    private final Map<Integer, PayloadCombiner> combinersByShardCount = new HashMap<>();
    private final List<List<Shard>> replicas = new ArrayList<>();
    private final List<byte[]> parts = new ArrayList<>();
    private List<CheckpointManifest> manifests = List.of();
    private ShardConfiguration configuration;
    private final @Nullable ShardSupervisor supervisor;
    private ControlRecord control = ControlRecord.NONE;
    private long catchUpMillis;

    ReplicatedEngine(ShardConfiguration configuration, Random random) {
        this(configuration, random, null);
    }

    /** With a supervisor, most of the proposed control records apply at the next timestamp. */
    ReplicatedEngine(ShardConfiguration configuration, Random random, @Nullable ShardSupervisor supervisor) {
        this.supervisor = supervisor;
        if (supervisor != null) {
            control = control.withSemantics(SemanticsVersion.CURRENT);
        }
        this.configuration = configuration;
        this.random = random;
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            replicas.add(createShards(Shard::new));
        }
    }

    void setCatchUpMillis(long millis) {
        catchUpMillis = millis;
    }

    void setNextControl(ControlRecord nextControl) {
        control = nextControl;
    }

    /** Applies a timestamp only to the tables, as a pool does that skips it. */
    void skipTimestamp(long timestamp, List<ChangeSegment> segments) {
        beginStep(
                segments,
                assigned -> new StepInput(timestamp, assigned, null, ControlRecord.NONE, 1, catchUpMillis, false));
        runStages();
        replicas.forEach(shards -> shards.forEach(Shard::finishStep));
    }

    private void beginStep(List<ChangeSegment> segments, Function<List<InputSegment>, StepInput> inputFactory) {
        int shardCount = configuration.shardCount();

        for (int index = 0; index < shardCount; index++) {
            List<InputSegment> assigned = new ArrayList<>();
            for (int order = index; order < segments.size(); order += shardCount) {
                assigned.add(new InputSegment(order, segments.get(order), 0));
            }
            for (List<Shard> shards : replicas) {
                shards.get(index).beginStep(inputFactory.apply(assigned));
            }
        }
    }

    List<StepOutput> step(long timestamp, List<ChangeSegment> segments, @Nullable Catalog catalog) {
        beginStep(segments, assigned -> new StepInput(timestamp, assigned, catalog, control, 1, catchUpMillis, true));
        runStages();
        List<List<StepOutput>> outputs = replicas.stream()
                .map(shards -> shards.stream().map(shard -> shard.finishStep()).toList())
                .toList();
        control = random.nextInt(5) == 0
                ? ControlRecord.NONE
                : getShards().getFirst().getControl().proposeControl();
        assertThat(summarizeOutputs(outputs.getFirst())).isEqualTo(summarizeOutputs(outputs.getLast()));
        return outputs.get(random.nextInt(REPLICA_COUNT));
    }

    private static List<List<Object>> summarizeOutputs(List<StepOutput> outputs) {
        return outputs.stream()
                .map(output -> List.<Object>of(output.checksum(), output.activeCatalogVersion()))
                .toList();
    }

    private void runStages() {
        List<List<byte[] @Nullable []>> outboxes = List.of();
        for (int stage = 0; replicas.getFirst().getFirst().hasNextStage(); stage++) {
            List<List<byte[] @Nullable []>> sent = new ArrayList<>();
            for (int index = 0; index < configuration.shardCount(); index++) {
                sent.add(new ArrayList<>());
                for (List<Shard> shards : replicas) {
                    sent.getLast().add(shards.get(index).runStage(stage, collectInbox(outboxes, index)));
                    boolean isComplete = supervisor == null;
                    while (!isComplete) {
                        isComplete = shards.get(index)
                                .getControl()
                                .completeStage(
                                        sent.getLast().getLast(),
                                        !shards.get(index).hasNextStage());
                    }
                    for (int count = random.nextInt(6); count > 0; count--) {
                        shards.get(index).runDeferredOperator();
                    }
                }
            }
            outboxes = sent;
        }
        if (supervisor != null) {
            // A failure that one replica commits in the last stage must reach the shards that have run that stage
            // before it.
            replicas.stream()
                    .flatMap(List::stream)
                    .forEach(shard -> assertThat(shard.getControl().completeStage(new byte[0][], true))
                            .isTrue());
        }
    }

    private List<byte[]> collectInbox(List<List<byte[] @Nullable []>> outboxes, int destination) {
        List<byte[]> inbox = new ArrayList<>();
        for (List<byte[] @Nullable []> copies : outboxes) {
            byte[] payload = copies.get(random.nextInt(REPLICA_COUNT))[destination];
            if (payload != null) {
                inbox.add(payload);
            }
        }
        Collections.shuffle(inbox, random);
        return random.nextBoolean() ? combinePayloads(inbox) : inbox;
    }

    private List<byte[]> combinePayloads(List<byte[]> payloads) {
        int shardCount = configuration.shardCount();
        PayloadCombiner combiner = combinersByShardCount.computeIfAbsent(shardCount, PayloadCombiner::new);
        return Stream.ofNullable(combiner.combinePayloads(payloads, Routes.createShared(shardCount))[0])
                .toList();
    }

    /** Restores one replica from the other's incremental checkpoint, or both if the shard count changes. */
    void restoreFromCheckpoint(int shardCount) {
        List<CheckpointManifest> bases = manifests;
        manifests = new ArrayList<>();
        for (Shard shard : replicas.getFirst()) {
            List<byte[]> locators = new ArrayList<>();
            CheckpointWriter writer = shard.beginCheckpoint(Iterables.get(bases, manifests.size(), null));
            while (!writer.isComplete()) {
                for (byte[] part : writer.writeSlice()) {
                    locators.add(Ints.toByteArray(parts.size()));
                    parts.add(part);
                }
            }
            manifests.add(writer.finish(locators));
        }
        int firstReplica = shardCount == configuration.shardCount() ? 1 : 0;
        configuration = ShardConfiguration.of(0, shardCount)
                .withLimits(configuration.limits())
                .withBackfillRowsPerStep(configuration.backfillRowsPerStep());
        for (int replica = firstReplica; replica < REPLICA_COUNT; replica++) {
            replicas.get(replica).forEach(Shard::close);
            replicas.set(replica, createShards(shardConfiguration -> {
                ShardRestorer restorer = new ShardRestorer(shardConfiguration, manifests);
                restorer.getParts().forEach(part -> restorer.acceptPart(parts.get(Ints.fromByteArray(part.locator()))));
                return restorer.finish();
            }));
        }
        Collections.shuffle(replicas, random);
    }

    /** Reads a view with two columns from a random replica. */
    Multiset<List<Long>> readView(int viewId, long timestamp, ValuePool pool) {
        return readColumns(viewId, List.of(0, 1), timestamp, pool);
    }

    Multiset<List<Long>> readColumns(int relationId, List<Integer> columns, long timestamp, ValuePool pool) {
        Batch rows = new Batch(columns.size());
        for (Shard shard : getShards()) {
            ReadRequest request = new ReadRequest(relationId, timestamp, Expressions.TRUE, columns, ReadRequest.START);
            for (long position = ReadRequest.START; position != ReadPage.END; ) {
                ReadPage page = shard.read(request.withPosition(position));
                page.appendTo(rows, pool);
                position = page.nextPosition();
            }
        }
        Multiset<List<Long>> content = HashMultiset.create();
        applyRows(rows, content);
        return content;
    }

    static void applyRows(Batch rows, Multiset<List<Long>> content) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            List<Long> words = Longs.asList(rows.copyRow(row));
            content.setCount(words, content.count(words) + Math.toIntExact(rows.getWeight(row)));
        }
    }

    /** Returns the shards of a random replica. */
    List<Shard> getShards() {
        return replicas.get(random.nextInt(REPLICA_COUNT));
    }

    /** Every second shard offloads all that it can. */
    private PartSource createPartSource(int shardIndex) {
        return new TestPartSource(parts, shardIndex % 2 == 0 ? 1 : Long.MAX_VALUE);
    }

    private List<Shard> createShards(Function<ShardConfiguration, Shard> factory) {
        List<Shard> shards = IntStream.range(0, configuration.shardCount())
                .mapToObj(index ->
                        factory.apply(configuration.withShardIndex(index).withPartSource(createPartSource(index))))
                .toList();
        if (supervisor != null) {
            shards.forEach(shard -> shard.getControl().setSupervisor(supervisor));
        }
        return shards;
    }

    @Override
    public void close() {
        replicas.forEach(shards -> shards.forEach(Shard::close));
    }
}
