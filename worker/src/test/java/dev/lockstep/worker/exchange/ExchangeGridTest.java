package dev.lockstep.worker.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExchangeGridTest {
    @Test
    void nextGroupsLeadToEveryDestinationThroughNeighbors() {
        for (int groupCount = 1; groupCount <= 600; groupCount++) {
            ExchangeGrid grid = new ExchangeGrid(groupCount);
            // The ring is symmetric, so each destination is taken relative to the group that holds its rows.
            int[] destinations = IntStream.range(0, groupCount).toArray();
            for (int hop = 0; hop < grid.getHopCount(); hop++) {
                int[] nextGroups = grid.getNextGroups(0, hop);
                assertThat(IntStream.of(destinations)
                                .map(destination -> nextGroups[destination])
                                .filter(group -> group != 0)
                                .distinct())
                        .isSubsetOf(grid.getNeighbors(0, hop));
                destinations = IntStream.of(destinations)
                        .map(destination -> grid.getGroupAt(destination, -nextGroups[destination]))
                        .distinct()
                        .toArray();
            }
            assertThat(destinations).as("groupCount=%d", groupCount).containsExactly(0);
        }
    }

    @Test
    void routesEveryDistanceThroughSymmetricNeighbors() {
        for (int groupCount = 1; groupCount <= 600; groupCount++) {
            ExchangeGrid grid = new ExchangeGrid(groupCount);
            List<Set<Integer>> neighborsOfZero = IntStream.range(0, grid.getHopCount())
                    .<Set<Integer>>mapToObj(hop -> grid.getNeighbors(0, hop))
                    .toList();
            for (int destination = 0; destination < groupCount; destination++) {
                int remainingDistance = grid.getDistance(0, destination);
                int position = 0;
                for (int hop = 0; hop < grid.getHopCount(); hop++) {
                    int stride = grid.getStride(hop, remainingDistance);
                    assertThat(stride == 0 || neighborsOfZero.get(hop).contains(grid.getGroupAt(0, stride)))
                            .isTrue();
                    assertThat(stride == 0 || neighborsOfZero.get(hop).contains(grid.getGroupAt(0, -stride)))
                            .isTrue();
                    position = grid.getGroupAt(position, stride);
                    remainingDistance -= stride;
                }
                assertThat(position).as("groupCount=%d", groupCount).isEqualTo(destination);
            }
            assertThat(neighborsOfZero.stream().mapToInt(Set::size).sum()).isLessThanOrEqualTo(12);
        }
    }
}
