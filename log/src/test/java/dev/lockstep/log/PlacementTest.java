package dev.lockstep.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final List<BlobId> BLOBS =
            LongStream.range(0, 256).mapToObj(id -> new BlobId(0, id)).toList();

    @Test
    void spreadsOwnersOverZonesAndThenMachines() {
        Placement threeZones = createPlacement(12, index -> "zone-" + index % 3, index -> "machine-" + index);
        Placement twoZones = createPlacement(12, index -> "zone-" + index % 2, index -> "machine-" + index % 4);

        for (BlobId blob : BLOBS) {
            assertThat(threeZones.getOwners(blob))
                    .map(owner -> owner.port() % 3)
                    .containsOnlyOnce(0, 1, 2);
            assertThat(twoZones.getOwners(blob)).map(owner -> owner.port() % 2).contains(0, 1);
            assertThat(twoZones.getOwners(blob))
                    .map(owner -> owner.port() % 4)
                    .hasSize(3)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void movesCopiesOnlyToAnAddedMember() {
        Placement before = createPlacement(9, _ -> "", index -> "machine-" + index);
        Placement after = createPlacement(10, _ -> "", index -> "machine-" + index);

        assertThat(BLOBS)
                .flatMap(blob -> after.getOwners(blob).stream()
                        .filter(owner -> !before.getOwners(blob).contains(owner))
                        .toList())
                .isNotEmpty()
                .containsOnly(createAddress(9));
    }

    @Test
    void countsCopiesOnOneMachineOnceIfThereAreEnoughMachines() {
        List<Address> firstAndFourth = List.of(createAddress(0), createAddress(3));

        assertThat(createPlacement(6, _ -> "", index -> "machine-" + index % 3).isWriteQuorum(firstAndFourth))
                .isFalse();
        assertThat(createPlacement(6, _ -> "", _ -> "only-machine").isWriteQuorum(firstAndFourth))
                .isTrue();
    }

    @Test
    void countsCopiesInOneZoneOnceWhileAnotherZoneIsDown() {
        Placement placement = new Placement(new LogView(
                1,
                3,
                List.of(
                        createMember(0, "a", LogMember.State.ACTIVE),
                        createMember(1, "a", LogMember.State.ACTIVE),
                        createMember(2, "b", LogMember.State.ACTIVE),
                        createMember(3, "c", LogMember.State.DOWN),
                        createMember(4, "d", LogMember.State.DRAINING))));

        assertThat(placement.isWriteQuorum(List.of(createAddress(0), createAddress(2))))
                .isTrue();
        assertThat(List.of(1, 4, 5))
                .noneMatch(index -> placement.isWriteQuorum(List.of(createAddress(0), createAddress(index))));
    }

    private static LogMember createMember(int index, String zone, LogMember.State state) {
        return new LogMember(createAddress(index), zone, "machine-" + index, 0, state);
    }

    private static Placement createPlacement(int memberCount, IntFunction<String> zone, IntFunction<String> machine) {
        return new Placement(new LogView(
                1,
                3,
                IntStream.range(0, memberCount)
                        .mapToObj(index -> new LogMember(
                                createAddress(index),
                                zone.apply(index),
                                machine.apply(index),
                                0,
                                LogMember.State.ACTIVE))
                        .toList()));
    }

    private static Address createAddress(int index) {
        return new Address("log", index);
    }
}
