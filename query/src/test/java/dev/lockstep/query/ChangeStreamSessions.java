package dev.lockstep.query;

import com.google.common.reflect.Reflection;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.dataflow.write.WriteOutcome;
import java.util.concurrent.CompletableFuture;

/** Lets a test write a change stream in SQL: an insert replaces its row, and an overflow leaves an error in its cell. */
final class ChangeStreamSessions {
    private ChangeStreamSessions() {}

    /** Opens a session whose transactions, of one chunk each, are not conditional. */
    static SqlSession openSession(EmbeddedBackend backend) {
        Backend proxy = Reflection.newProxy(Backend.class, (_, method, arguments) -> switch (method.getName()) {
            case "beginTransaction" -> removeHeaders(method.invoke(backend, arguments));
            case "fetchWriteOutcome" ->
                CompletableFuture.completedFuture(new WriteOutcome(0, new RowCountOffsets(), null));
            default -> method.invoke(backend, arguments);
        });
        return new SqlSession(proxy, EmbeddedBackend.USER_NAME);
    }

    private static TransactionWriter removeHeaders(Object writer) {
        return Reflection.newProxy(TransactionWriter.class, (_, method, arguments) -> {
            if (arguments[0] instanceof ChangeSegment chunk) {
                arguments[0] = chunk.withHeader(null);
            }
            return method.invoke(writer, arguments);
        });
    }
}
