package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.raft.RaftProtocol.ProbeResponse;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting member out of Raft until it is safe for it to vote, whatever its disk has lost.
 *
 * <p>A member cannot tell that its disk is old, so every start takes two rounds of probes, each answered by enough
 * members to intersect every quorum that the member was part of:
 *
 * <ol>
 *   <li>Learn the roster. If all configured members have none, this is a new group.
 *   <li>Claim the member's position with a higher generation, after which the others discard what its earlier processes
 *       sent. Their answers give the highest term and log position to which it can have contributed.
 * </ol>
 *
 * The member then counts as having voted in that term, and takes no part in elections of logs below that position.
 */
final class RestartGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartGate.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final int PROBES_PER_WARNING = 100;

    /** The member's position in the group, and the highest term and log position that the others reported. */
    record Admission(Member member, int term, LogPosition floor) {}

    private final Messenger messenger;
    private final SequencerConfiguration configuration;
    private final RaftStorage storage;
    private final Consumer<Admission> onAdmission;
    private final Cancellable timer;
    private Map<Address, ProbeResponse> responses = new TreeMap<>();
    private @Nullable Member claimedMember;
    private boolean isFinished;
    private int probeCount;

    RestartGate(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftStorage storage,
            Consumer<Admission> onAdmission) {
        this.messenger = messenger;
        this.configuration = configuration;
        this.storage = storage;
        this.onAdmission = onAdmission;
        this.timer = messenger.getEnvironment().getScheduler().scheduleRepeating(PROBE_INTERVAL, this::probeMembers);
    }

    void probeMembers() {
        Map<Address, ProbeResponse> round = responses;
        List<Address> silentPeers =
                getPeers().stream().filter(peer -> !round.containsKey(peer)).toList();
        if (++probeCount % PROBES_PER_WARNING == 0) {
            LOGGER.warn("This sequencer cannot start until more of sequencers={} answer or are replaced", silentPeers);
        }
        for (Address peer : getPeers()) {
            messenger
                    .getEnvironment()
                    .whenComplete(
                            messenger.call(peer, RaftProtocol.PROBE, getRoster(), PROBE_TIMEOUT),
                            response -> handleResponse(round, peer, response),
                            _ -> {});
        }
        advanceRound();
    }

    private void handleResponse(Map<Address, ProbeResponse> round, Address peer, ProbeResponse response) {
        if (isFinished) {
            return;
        }
        checkState(
                getRoster().isCompatible(response.roster()),
                "sequencer=%s belongs to the group %s, not to %s",
                peer,
                response.roster().getAddresses(),
                getRoster().getAddresses());
        Roster merged = getRoster().merge(response.roster());
        if (!merged.equals(getRoster())) {
            storage.saveRoster(merged);
        }
        round.put(peer, response);
        advanceRound();
    }

    private void advanceRound() {
        if (getRoster().equals(Roster.EMPTY)) {
            if (!responses.keySet().containsAll(getPeers()) || configuration.replacedMember() != null) {
                return;
            }
            storage.saveRoster(Roster.createInitial(configuration.members()));
        }
        if (!hasEnoughResponses()) {
            return;
        }
        if (claimedMember == null) {
            claimPosition();
        } else {
            admitMember(claimedMember);
        }
    }

    /** An answer from a member that is known to have lost its disk counts only if all members have answered. */
    private boolean hasEnoughResponses() {
        List<Address> peers = getPeers();
        List<ProbeResponse> answers =
                peers.stream().map(responses::get).filter(Objects::nonNull).toList();
        return answers.size() == peers.size()
                || answers.stream().filter(answer -> !answer.isRebuilding()).count()
                        > getRoster().getSize() / 2;
    }

    private void claimPosition() {
        List<Address> addresses = getRoster().getAddresses();
        Address predecessor = getPredecessor();
        checkState(
                addresses.contains(predecessor),
                "address=%s is not one of sequencers=%s; it has been replaced, or was never a member",
                predecessor,
                addresses);
        claimedMember = new Member(addresses.indexOf(predecessor));
        storage.saveRoster(getRoster().claimPosition(claimedMember.index(), messenger.getLocalAddress()));
        responses = new TreeMap<>();
        probeMembers();
    }

    private void admitMember(Member member) {
        isFinished = true;
        timer.cancel();
        int term = storage.getMetadata().term();
        LogPosition floor = LogPosition.EMPTY;
        for (ProbeResponse response : responses.values()) {
            term = Math.max(term, response.term());
            floor = floor.isBelow(response.position()) ? response.position() : floor;
        }
        onAdmission.accept(new Admission(member, term, floor));
    }

    /** Returns the address under which the roster lists this member's position. */
    private Address getPredecessor() {
        Address local = messenger.getLocalAddress();
        Address replaced = configuration.replacedMember();
        return replaced == null || getRoster().getAddresses().contains(local) ? local : replaced;
    }

    private List<Address> getPeers() {
        List<Address> members = getRoster().equals(Roster.EMPTY)
                ? configuration.members()
                : getRoster().getAddresses();
        Address predecessor = getPredecessor();
        return members.stream()
                .filter(member -> !member.equals(predecessor) && !member.equals(messenger.getLocalAddress()))
                .toList();
    }

    private Roster getRoster() {
        return storage.getMetadata().roster();
    }
}
