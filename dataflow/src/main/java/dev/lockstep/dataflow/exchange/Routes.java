package dev.lockstep.dataflow.exchange;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Divides the destination shards into routes. A sender writes one payload for all destinations of a route. */
public final class Routes {
    private final int[] routeByShard;
    private final int routeCount;

    /** @param routeFunction maps a shard index to a route index below {@code routeCount} */
    public Routes(int shardCount, int routeCount, IntUnaryOperator routeFunction) {
        this.routeCount = routeCount;
        routeByShard = new int[shardCount];
        Arrays.setAll(routeByShard, routeFunction);
    }

    /** Returns one route for each shard, with the shard's index. */
    public static Routes createSeparate(int shardCount) {
        return new Routes(shardCount, shardCount, shard -> shard);
    }

    /** Returns one route for all shards, which suits shards that share a heap. */
    public static Routes createShared(int shardCount) {
        return new Routes(shardCount, 1, _ -> 0);
    }

    public int getShardCount() {
        return routeByShard.length;
    }

    public int getRouteCount() {
        return routeCount;
    }

    public int getRoute(int shardIndex) {
        return routeByShard[shardIndex];
    }
}
