package dev.lockstep.sequencer.raft;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.DirectoryOrigin;
import dev.lockstep.sequencer.Lineage;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.raft.RaftProtocol.GroupState;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides which peers belong to a member's group. Raft orders any two logs by term and index, even those of different
 * clusters or of a history that a restore has discarded, so a peer whose committed log has diverged is ignored. A member halts
 * once a majority has diverged from it.
 *
 * <p>It also spreads the closed version: the newest version of the history in which a majority of the members has been
 * starting at once. Such a majority may have lost entries, so nobody may lead that history without a new epoch.
 */
final class GroupIdentity {

    /** Bounds the size of an envelope. The receiver's own history is whole. */
    private static final int MAX_ENVELOPE_EPOCH_COUNT = 4;

    private final Environment environment;
    private final SequencerConfiguration configuration;
    private final RaftStorage storage;
    private final Supplier<Lineage> lineage;
    private final Supplier<DirectoryOrigin> origin;
    private final Runnable closeListener;
    private final Map<Address, DirectoryOrigin> peerOrigins = new HashMap<>();
    private final Set<Address> divergedPeers = new HashSet<>();
    private long closedVersion;

    /** {@code closeListener} runs when the member's current history becomes closed. */
    GroupIdentity(
            Environment environment,
            SequencerConfiguration configuration,
            RaftStorage storage,
            Supplier<Lineage> lineage,
            Supplier<DirectoryOrigin> origin,
            Runnable closeListener) {
        this.environment = environment;
        this.configuration = configuration;
        this.storage = storage;
        this.lineage = lineage;
        this.origin = origin;
        this.closeListener = closeListener;
    }

    /** Refuses a stored roster that has no configured address, before a peer with an empty disk can adopt it. */
    void checkStoredRoster() {
        List<Address> stored = getRoster().getAddresses();
        if (!stored.isEmpty()
                && stored.stream()
                        .noneMatch(address -> configuration.members().contains(address)
                                || address.equals(configuration.replacedMember())
                                || address.equals(environment.getNetwork().getLocalAddress()))) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "this sequencer's log belongs to another cluster: it lists sequencers=%s, not %s; check its data directory",
                    stored,
                    configuration.members());
        }
    }

    GroupState describeGroup() {
        return new GroupState(getRoster(), lineage.get(), closedVersion, origin.get());
    }

    GroupState describeGroupBriefly() {
        return new GroupState(
                getRoster(), lineage.get().limitEpochs(MAX_ENVELOPE_EPOCH_COUNT), closedVersion, origin.get());
    }

    boolean isGroupCopied() {
        peerOrigins.put(environment.getNetwork().getLocalAddress(), origin.get());
        peerOrigins.keySet().retainAll(getRoster().getAddresses());
        return DirectoryOrigin.isGroupCopied(peerOrigins.values(), getRoster().getSize());
    }

    long getClosedVersion() {
        return closedVersion;
    }

    /** Returns whether {@code peer} has this member's history. If not, nothing that it says may be used. */
    boolean verifyPeer(Address peer, GroupState group) {
        if (lineage.get().isCompatible(group.lineage())) {
            divergedPeers.remove(peer);
            peerOrigins.put(peer, group.origin());
            closeHistory(group.closedVersion());
            return true;
        }
        if (getRoster().getAddresses().contains(peer)
                && divergedPeers.add(peer)
                && divergedPeers.size() > getRoster().getSize() / 2) {
            environment.halt(LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "this sequencer's log belongs to another cluster or a discarded history, unlike those of sequencers=%s;"
                            + " start it on its own data directory or on an empty one",
                    divergedPeers.stream().sorted().toList()));
        }
        return false;
    }

    void closeHistory(long version) {
        if (version > closedVersion) {
            closedVersion = version;
            if (lineage.get().history().version() <= version) {
                closeListener.run();
            }
        }
    }

    private Roster getRoster() {
        return storage.getMetadata().roster();
    }
}
