package dev.lockstep.conformance.database;

import com.google.common.primitives.Ints;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Moves an engine's state through a checkpoint. */
final class Checkpoints {
    private Checkpoints() {}

    /** Returns a new engine with {@code configuration}, restored from a checkpoint of {@code engine}. */
    static LocalEngine restoreCopy(LocalEngine engine, ShardConfiguration configuration) {
        List<byte[]> parts = new ArrayList<>();
        List<CheckpointManifest> manifests = engine.getShards().stream()
                .map(shard -> writeCheckpoint(shard, parts))
                .toList();
        List<Shard> shards = new ArrayList<>();
        for (int index = 0; index < configuration.shardCount(); index++) {
            ShardRestorer restorer = new ShardRestorer(configuration.withShardIndex(index), manifests);
            restorer.getParts().forEach(part -> restorer.acceptPart(parts.get(Ints.fromByteArray(part.locator()))));
            shards.add(restorer.finish());
        }
        return new LocalEngine(shards, false);
    }

    /** A part's locator is its index in {@code parts}. */
    private static CheckpointManifest writeCheckpoint(Shard shard, List<byte[]> parts) {
        int firstIndex = parts.size();
        CheckpointWriter writer = shard.beginCheckpoint(null);
        while (!writer.isComplete()) {
            parts.addAll(writer.writeSlice());
        }
        return writer.finish(IntStream.range(firstIndex, parts.size())
                .mapToObj(Ints::toByteArray)
                .toList());
    }
}
