package dev.lockstep.sequencer.raft;

import com.google.common.collect.Comparators;
import dev.lockstep.transport.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The process that fills each position of the group. Every start of a process claims a higher generation, and every
 * message carries the sender's membership, so that a member that may have lost its disk is recognized as a new process.
 */
record Membership(List<Incarnation> incarnations) {
    /** The membership of a member that has never contacted the group. */
    static final Membership EMPTY = new Membership(List.of());

    private static final Comparator<Incarnation> AGE_ORDER =
            Comparator.comparingLong(Incarnation::generation).thenComparing(Incarnation::address);

    record Incarnation(Address address, long generation) {}

    static Membership createInitial(List<Address> members) {
        return new Membership(members.stream()
                .distinct()
                .sorted()
                .map(address -> new Incarnation(address, 0))
                .toList());
    }

    int getSize() {
        return incarnations.size();
    }

    Incarnation getIncarnation(int index) {
        return incarnations.get(index);
    }

    List<Address> getAddresses() {
        return incarnations.stream().map(Incarnation::address).toList();
    }

    /** Returns false if {@code other} belongs to a group of another size. */
    boolean isCompatible(Membership other) {
        return getSize() == other.getSize() || equals(EMPTY) || other.equals(EMPTY);
    }

    /** Returns the newer incarnation of each position of two compatible memberships. */
    Membership merge(Membership other) {
        if (equals(other)) {
            return this;
        }
        if (getSize() != other.getSize()) {
            return equals(EMPTY) ? other : this;
        }
        return new Membership(IntStream.range(0, getSize())
                .mapToObj(index -> Comparators.max(getIncarnation(index), other.getIncarnation(index), AGE_ORDER))
                .toList());
    }

    /** Returns a membership in which a new process at {@code address} fills position {@code index}. */
    Membership claimPosition(int index, Address address) {
        List<Incarnation> claimed = new ArrayList<>(incarnations);
        claimed.set(index, new Incarnation(address, getIncarnation(index).generation() + 1));
        return new Membership(claimed);
    }
}
