package dev.lockstep.pgwire.session;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.pgwire.wire.SessionAcceptor;
import dev.lockstep.query.Backend;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.feed.FeedService;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each session on a virtual thread, limits their number, and routes cancel requests to them. Thread-safe. */
public final class SessionRegistry implements SessionAcceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionRegistry.class);

    private record CancelKey(int sessionId, int secretKey) {}

    private final int maxSessionCount;
    private final Backend backend;
    private final FeedService feeds;
    private final Semaphore permits;
    private final SecureRandom random = new SecureRandom();
    private final AtomicInteger lastSessionId = new AtomicInteger();
    private final Map<CancelKey, SqlSession> sessions = new ConcurrentHashMap<>();

    public SessionRegistry(int maxSessionCount, Backend backend, FeedService feeds) {
        this.maxSessionCount = maxSessionCount;
        this.backend = backend;
        this.feeds = feeds;
        permits = new Semaphore(maxSessionCount);
    }

    @Override
    public void startSession(ClientChannel client) {
        if (!permits.tryAcquire()) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED, "too many connections: the limit is %d", maxSessionCount);
        }
        CancelKey key = new CancelKey(lastSessionId.incrementAndGet(), random.nextInt());
        Thread.ofVirtual().name("pgwire-session-" + key.sessionId()).start(() -> runSession(client, key));
    }

    @Override
    public void cancelStatement(int sessionId, int secretKey) {
        SqlSession session = sessions.get(new CancelKey(sessionId, secretKey));
        if (session != null) {
            session.cancel();
        }
    }

    private void runSession(ClientChannel client, CancelKey key) {
        try {
            SqlSession session = openSession(client);
            sessions.put(key, session);
            client.runOnClose(session::cancelAll);
            client.setReservation(session.getWaiter().openHeapReservation());
            client.getOutput()
                    .beginMessage('K')
                    .writeInt(key.sessionId())
                    .writeInt(key.secretKey())
                    .endMessage();
            new QueryLoop(session, backend, feeds, client).serveMessages();
        } catch (ClientChannel.ClosedException closed) {
            LOGGER.debug("session {} ended", key.sessionId());
        } catch (LockstepException failure) {
            LOGGER.debug("session {} failed", key.sessionId(), failure);
            client.getOutput().writeError("FATAL", failure);
        } finally {
            sessions.remove(key);
            permits.release();
            client.close();
        }
    }

    private SqlSession openSession(ClientChannel client) {
        Handshake handshake = new Handshake(client);
        Map<String, String> parameters = handshake.readStartupParameters();
        String userName = parameters.getOrDefault("user", "");
        SqlSession session = new SqlSession(backend, handshake.authenticateUser(userName, backend));
        SessionParameters.applyStartupParameters(parameters, session);
        return session;
    }
}
