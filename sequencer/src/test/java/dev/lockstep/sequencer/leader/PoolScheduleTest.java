package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PoolScheduleTest {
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
