package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.protocol.Submission;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For each submitting process, the last applied submission and the outcomes that it may still ask for. */
public final class SessionTable {
    /** Far longer than a client resends a submission. */
    private static final long EXPIRY_MILLIS = Duration.ofMinutes(30).toMillis();

    record Session(long lastNumber, long lastUptimeMillis, Map<Long, List<EntryOutcome>> outcomes) {}

    private final Map<Long, Session> sessions;

    SessionTable(Map<Long, Session> sessions) {
        this.sessions = sessions;
    }

    /** Returns the number that the session of {@code submission} applies next. */
    public long getNextNumber(Submission submission) {
        Session session = sessions.get(submission.sessionId());
        return Math.max(session == null ? 1 : session.lastNumber() + 1, submission.firstPendingNumber());
    }

    /** Returns the outcomes of {@code submission} if it is applied and its client may still be waiting. */
    public @Nullable List<EntryOutcome> getOutcomes(Submission submission) {
        Session session = sessions.get(submission.sessionId());
        return session == null ? null : session.outcomes().get(submission.number());
    }

    void saveOutcomes(Submission submission, List<EntryOutcome> outcomes, long uptimeMillis) {
        Session previous = sessions.get(submission.sessionId());
        Map<Long, List<EntryOutcome>> retained = previous == null ? new LinkedHashMap<>() : previous.outcomes();
        Iterator<Long> ascendingNumbers = retained.keySet().iterator();
        while (ascendingNumbers.hasNext() && ascendingNumbers.next() < submission.firstPendingNumber()) {
            ascendingNumbers.remove();
        }
        retained.put(submission.number(), outcomes);
        sessions.put(submission.sessionId(), new Session(submission.number(), uptimeMillis, retained));
    }

    void expireSessions(long uptimeMillis) {
        sessions.values().removeIf(session -> uptimeMillis - session.lastUptimeMillis() > EXPIRY_MILLIS);
    }

    Map<Long, Session> getSessions() {
        return sessions;
    }
}
