package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PoolScheduleTest {
    /** No worker has reported to this leader for the second pool. */
    @Test
    void boundsTheInputOfAStoppedPoolsStepsByItsHeap() {
        List<Environment> machines = new ArrayList<>();
        new Simulation(0).addNode(new Address("leader", 1), machines::add);
        PoolSchedule schedule = new PoolSchedule(machines.getFirst().getClock());
        schedule.addPool("known", OptionalLong.of(64 << 20));
        schedule.addPool("unknown", OptionalLong.empty());
        Multiset<String> stepCounts = HashMultiset.create();

        for (long timestamp = 1_000; timestamp <= 200_000; timestamp += 1_000) {
            List<PoolStep> steps = schedule.selectSteps(List.of());
            schedule.recordCommit(timestamp, 1 << 20, steps);
            steps.forEach(step -> stepCounts.add(step.pool()));
        }

        assertThat(stepCounts.count("known")).isBetween(200 / 5, 200 / 3);
        assertThat(stepCounts.count("unknown")).isBetween(200 / 17, 200 / 15);
    }

    /** The pool that never finishes a step stands for a dead one. */
    @Test
    void boundsEachPoolsLagAndGivesLivePoolsCommonTimestamps() {
        Map<String, Long> stepMillisByPool = Map.of("fast", 5L, "slow", 700L, "slowest", 3_000L, "dead", 1_000_000L);
        List<Environment> machines = new ArrayList<>();
        new Simulation(0).addNode(new Address("leader", 1), machines::add);
        PoolSchedule schedule = new PoolSchedule(machines.getFirst().getClock());
        Map<String, TreeMap<Long, Long>> timestampsByEndMillis =
                Maps.toMap(stepMillisByPool.keySet(), _ -> new TreeMap<>(Map.of(0L, 0L)));
        for (long timestamp = 1_000; timestamp < 121_000; timestamp += 20) {
            long nowMillis = timestamp;
            timestampsByEndMillis.forEach((pool, ends) ->
                    schedule.recordProgress(pool, ends.floorEntry(nowMillis).getValue(), false));
            List<PoolStep> steps = schedule.selectSteps(List.of());
            schedule.recordCommit(timestamp, 0, steps);
            for (PoolStep step : steps) {
                TreeMap<Long, Long> ends = timestampsByEndMillis.get(step.pool());
                ends.put(Math.max(ends.lastKey(), timestamp) + stepMillisByPool.get(step.pool()), timestamp);
                assertThat(ends.lastKey() - timestamp)
                        .as(step.pool())
                        .isLessThanOrEqualTo(2 * stepMillisByPool.get(step.pool()));
            }
        }
        assertThat(timestampsByEndMillis.get("fast")).hasSize(6_001);
        assertThat(timestampsByEndMillis.get("slowest").values())
                .hasSizeGreaterThan(39)
                .isSubsetOf(timestampsByEndMillis.get("slow").values());
    }
}
