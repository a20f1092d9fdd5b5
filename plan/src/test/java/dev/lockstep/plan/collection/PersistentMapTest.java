package dev.lockstep.plan.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PersistentMapTest {
    @Test
    void agreesWithTreeMapInContentsAndDifferences() {
        RandomGenerator random = new SplittableRandom(1);
        List<PersistentMap<Integer, Integer>> versions =
                new ArrayList<>(List.of(PersistentMap.<Integer, Integer>createEmpty()));
        List<SortedMap<Integer, Integer>> expectedVersions = new ArrayList<>(List.of(new TreeMap<>()));
        for (int step = 0; step < 2000; step++) {
            int key = random.nextInt(200);
            Integer value = random.nextInt(3) == 0 ? null : random.nextInt(4);
            SortedMap<Integer, Integer> expected = new TreeMap<>(expectedVersions.getLast());
            expected.compute(key, (_, _) -> value);
            expectedVersions.add(expected);
            versions.add(versions.getLast().withValue(key, value));
            int baseIndex = random.nextInt(versions.size());
            SortedMap<Integer, Integer> base = expectedVersions.get(baseIndex);

            assertThat(versions.getLast().get(key)).isEqualTo(value);
            assertThat(versions.getLast().listValues()).isEqualTo(List.copyOf(expected.values()));
            assertThat(versions.getLast().listChangesSince(versions.get(baseIndex)))
                    .isEqualTo(IntStream.range(0, 200)
                            .mapToObj(id -> new PersistentMap.Change<>(id, base.get(id), expected.get(id)))
                            .filter(change -> !Objects.equals(change.oldValue(), change.newValue()))
                            .toList());
        }
    }
}
