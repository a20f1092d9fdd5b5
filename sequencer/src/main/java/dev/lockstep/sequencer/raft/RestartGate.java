package dev.lockstep.sequencer.raft;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.raft.RaftProtocol.ProbeResponse;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.rpc.Messenger;
import java.time.Duration;
import java.util.Comparator;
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
 * The member then counts as having voted in that term, and takes no part in elections of logs below that position,
 * the floor. The second round repeats until the member has caught up, because a floor that only one uncommitted log had
 * reached disappears when that log's disk is lost.
 */
final class RestartGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartGate.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);
    private static final int PROBES_PER_WARNING = 100;

    private final Messenger messenger;
    private final SequencerConfiguration configuration;
    private final RaftStorage storage;
    private final GroupIdentity identity;
    private final Consumer<Member> onAdmission;
    private final Consumer<Roster> onRoster;
    private final Cancellable timer;
    private Map<Address, ProbeResponse> responses = new TreeMap<>();
    private @Nullable Member claimedMember;
    private @Nullable LogPosition floor;
    private boolean isCaughtUp;
    private int probeCount;

    RestartGate(
            Messenger messenger,
            SequencerConfiguration configuration,
            RaftStorage storage,
            GroupIdentity identity,
            Consumer<Roster> onRoster,
            Consumer<Member> onAdmission) {
        this.messenger = messenger;
        this.configuration = configuration;
        this.storage = storage;
        this.identity = identity;
        this.onRoster = onRoster;
        this.onAdmission = onAdmission;
        this.timer = messenger.getEnvironment().getScheduler().scheduleRepeating(PROBE_INTERVAL, this::probeMembers);
    }

    /** Returns whether the member's own durable log has reached the floor. */
    boolean isCaughtUp() {
        return isCaughtUp;
    }

    /** Returns whether a candidate whose log ends at {@code position} may lack an entry that this member has lost. */
    boolean isBelowFloor(LogPosition position) {
        return floor == null || position.isBelow(floor);
    }

    void probeMembers() {
        if (!isBelowFloor(storage.getLastPosition())) {
            timer.cancel();
            responses = new TreeMap<>();
            storage.finishRebuilding();
            storage.runWhenIdle(() -> isCaughtUp = true);
            return;
        }
        Map<Address, ProbeResponse> round = responses;
        List<Address> silentPeers =
                getPeers().stream().filter(peer -> !round.containsKey(peer)).toList();
        if (floor == null && ++probeCount % PROBES_PER_WARNING == 0) {
            LOGGER.warn("This sequencer cannot start until more of sequencers={} answer or are replaced", silentPeers);
        }
        for (Address peer : getPeers()) {
            messenger
                    .getEnvironment()
                    .whenComplete(
                            messenger.call(peer, RaftProtocol.PROBE, identity.describeGroup(), PROBE_TIMEOUT),
                            response -> handleResponse(round, peer, response),
                            _ -> {});
        }
        advanceRound();
    }

    private void handleResponse(Map<Address, ProbeResponse> round, Address peer, ProbeResponse response) {
        if (round != responses || !identity.verifyPeer(peer, response.group())) {
            return;
        }
        Roster roster = response.group().roster();
        checkState(
                getRoster().isCompatible(roster),
                "sequencer=%s belongs to the group %s, not to %s",
                peer,
                roster.getAddresses(),
                getRoster().getAddresses());
        onRoster.accept(roster);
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
            finishRound(claimedMember);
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

    private void finishRound(Member member) {
        List<ProbeResponse> answers = List.copyOf(responses.values());
        LogPosition highest = answers.stream()
                .map(ProbeResponse::position)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
        responses = new TreeMap<>();
        if (1 + answers.stream().filter(ProbeResponse::isStarting).count()
                > getRoster().getSize() / 2) {
            identity.closeHistory(answers.stream()
                    .mapToLong(answer -> answer.group().lineage().history().version())
                    .reduce(identity.describeGroup().lineage().history().version(), Math::max));
        }
        if (floor == null) {
            floor = highest;
            int term = answers.stream()
                    .mapToInt(ProbeResponse::term)
                    .reduce(storage.getMetadata().term(), Math::max);
            storage.saveTerm(term, member);
            storage.saveReplacedMember(configuration.replacedMember());
            storage.runWhenIdle(() -> onAdmission.accept(member));
        } else if (highest.isBelow(floor)) {
            floor = highest;
        }
    }

    /**
     * Returns the address under which the roster lists this member's position. A directory replaces a member only once, since
     * that address may have taken the position back.
     */
    private Address getPredecessor() {
        Address local = messenger.getLocalAddress();
        Address replaced = configuration.replacedMember();
        return replaced == null
                        || replaced.equals(storage.getMetadata().replacedMember())
                        || getRoster().getAddresses().contains(local)
                ? local
                : replaced;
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
