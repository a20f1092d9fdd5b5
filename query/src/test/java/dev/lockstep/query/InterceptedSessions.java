package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.change.ChangeSegment;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Sessions in which a test acts between the gateway's checks of a transaction and its commit. */
final class InterceptedSessions {
    private InterceptedSessions() {}

    /** Opens a superuser's session that passes the last chunk of each commit to {@code interceptor} first. */
    static SqlSession openSession(EmbeddedBackend backend, Consumer<ChangeSegment> interceptor) {
        Backend proxy = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(backend, arguments);
            return result instanceof TransactionWriter writer ? interceptCommit(writer, interceptor) : result;
        });
        return new SqlSession(proxy, EmbeddedBackend.USER_NAME);
    }

    /** Returns the only chunk of a script's transaction, without committing it. */
    static ChangeSegment captureCommit(EmbeddedBackend backend, String script) {
        return captureCommit(backend, session -> Scripts.runScript(session, script));
    }

    static ChangeSegment captureCommit(EmbeddedBackend backend, Consumer<SqlSession> transaction) {
        AtomicReference<ChangeSegment> captured = new AtomicReference<>();
        SqlSession session = openSession(backend, chunk -> {
            captured.set(chunk);
            throw new IllegalStateException("captured");
        });
        assertThatThrownBy(() -> transaction.accept(session)).hasMessage("captured");
        return captured.get();
    }

    private static TransactionWriter interceptCommit(TransactionWriter writer, Consumer<ChangeSegment> interceptor) {
        return Reflection.newProxy(TransactionWriter.class, (_, method, arguments) -> {
            if (method.getName().equals("commit")) {
                interceptor.accept((ChangeSegment) arguments[0]);
            }
            try {
                return method.invoke(writer, arguments);
            } catch (InvocationTargetException failure) {
                throw failure.getCause();
            }
        });
    }
}
