package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftProtocol.Ballot;
import dev.lockstep.sequencer.raft.RaftProtocol.Body;
import dev.lockstep.sequencer.raft.RaftProtocol.Candidacy;
import dev.lockstep.sequencer.raft.RaftProtocol.Envelope;
import dev.lockstep.transport.Clock;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a member from becoming a candidate while another is about to win. It only drops granted pre-votes, as the network might, so
 * it cannot affect safety.
 *
 * <p>Members that time out together would otherwise grant each other's pre-votes and split the vote. MicroRaft also does not reset
 * its timer when it grants a vote, so a voter would begin the next term while the votes of this one wait for their fsync.
 */
final class PreVoteFilter {
    private static final Ballot GRANTED_PRE_VOTE = new Ballot(true, true);
    private static final Ballot GRANTED_VOTE = new Ballot(false, true);

    private final Clock clock;
    private final RaftRuntime runtime;
    private final RaftStorage storage;
    private final Member local;
    private final Set<Member> repeatedTargets = new HashSet<>();

    /** Whether a preferred member has asked for pre-votes during this member's current round of them. */
    private boolean isYielding;

    /** The end of the election in which this member last voted for another. */
    private long electionDeadlineMillis = Long.MIN_VALUE;

    PreVoteFilter(Clock clock, RaftRuntime runtime, RaftStorage storage, Member local) {
        this.clock = clock;
        this.runtime = runtime;
        this.storage = storage;
        this.local = local;
    }

    void recordSentMessage(Body body) {
        isYielding &= !(body instanceof Candidacy);
        if (body.equals(GRANTED_VOTE)) {
            electionDeadlineMillis = clock.getMonotonicMillis() + runtime.getElectionTimeoutMillis();
        }
    }

    /** Records a received envelope, and returns whether Raft may handle it. */
    boolean acceptEnvelope(Member sender, Envelope envelope, int localTerm) {
        if (envelope.body() instanceof RaftProtocol.Append) {
            repeatedTargets.clear();
        }
        isYielding |= envelope.body() instanceof Candidacy candidacy
                && envelope.term() > localTerm
                && isPreferred(sender, candidacy);
        return !envelope.body().equals(GRANTED_PRE_VOTE)
                || (!isYielding && clock.getMonotonicMillis() >= electionDeadlineMillis);
    }

    /**
     * Returns whether to ask {@code sender} for its pre-vote again, because {@code body} shows that it has timed out by now and would
     * yield. That happens once for each lost leader, so that a member that cannot win does not make the others yield forever.
     */
    boolean claimRepeatedRequest(Member sender, Body body) {
        return body instanceof Candidacy candidacy && !isPreferred(sender, candidacy) && repeatedTargets.add(sender);
    }

    private boolean isPreferred(Member sender, Candidacy candidacy) {
        int order = candidacy.position().compareTo(storage.getLastPosition());
        return order > 0 || (order == 0 && sender.index() < local.index());
    }
}
