package dev.lockstep.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChannelFeedSinkTest {
    private final EmbeddedChannel embedded = new EmbeddedChannel();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final List<String> sent = new ArrayList<>();
    private CompletableFuture<Void> confirmation = CompletableFuture.completedFuture(null);

    private final class RecordingSink extends ChannelFeedSink {
        RecordingSink() {
            super(embedded, queuedBytes);
        }

        @Override
        public FeedFormat getFormat() {
            return ColumnarFormat.INSTANCE;
        }

        @Override
        protected void encodeStart(ByteWriter writer) {}

        @Override
        protected void encodeEvent(FeedEvent event, ByteWriter writer) {
            sent.add("event");
        }

        @Override
        protected void encodeFailure(LockstepException failure, ByteWriter writer) {
            sent.add("failure");
        }

        @Override
        protected void closeChannel() {}
    }

    private static final class IdleFeed implements FeedService.Feed {
        @Override
        public void resume() {}

        @Override
        public void close() {}
    }

    private RecordingSink openSink() {
        RecordingSink sink = new RecordingSink();
        sink.openFeed((_, _) -> new IdleFeed(), () -> confirmation, new FeedRequest("reader", List.of(), null, 0));
        return sink;
    }

    private RecordingSink openSinkWithHeldEvent() {
        confirmation = new CompletableFuture<>();
        RecordingSink sink = openSink();
        sink.handleEvent(new FeedEvent(8, false, true, true, List.of(), List.of()));
        embedded.runPendingTasks();
        assertThat(sent).isEmpty();
        return sink;
    }

    /** Completes the awaited confirmation, after which the catalog is still not recent. */
    private void completeSlowConfirmation() {
        CompletableFuture<Void> awaited = confirmation;
        confirmation = new CompletableFuture<>();
        awaited.complete(null);
        embedded.runPendingTasks();
    }

    @Test
    void sendsOnlyTheEventsThatWereQueuedWhenAConfirmationWasRequested() {
        RecordingSink sink = openSinkWithHeldEvent();
        sink.handleEvent(new FeedEvent(9, false, true, true, List.of(), List.of()));

        completeSlowConfirmation();
        assertThat(sent).containsExactly("event");
        completeSlowConfirmation();
        assertThat(sent).containsExactly("event", "event");
    }

    @Test
    void requiresAnotherConfirmationAfterTheChannelWasUnwritable() {
        openSinkWithHeldEvent();
        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        completeSlowConfirmation();
        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        embedded.runPendingTasks();

        assertThat(sent).isEmpty();
        completeSlowConfirmation();
        assertThat(sent).containsExactly("event");
    }

    @ParameterizedTest
    @CsvSource({
        "UNAVAILABLE, failure, failure",
        "PERMISSION_DENIED, failure, failure",
        "VIEW_DROPPED, '', event failure"
    })
    void discardsHeldEventsOnlyAtAnOutageOrRevocation(ErrorCode code, String expectedAtOnce, String expectedAtEnd) {
        openSinkWithHeldEvent().handleFailure(new LockstepException(code, "the feed ends"));
        embedded.runPendingTasks();
        assertThat(String.join(" ", sent)).isEqualTo(expectedAtOnce);

        completeSlowConfirmation();
        completeSlowConfirmation();

        assertThat(String.join(" ", sent)).isEqualTo(expectedAtEnd);
        assertThat(queuedBytes).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"PERMISSION_DENIED, failure", "AUTHENTICATION_FAILED, failure", "VIEW_DROPPED, event failure"})
    void discardsQueuedEventsOnlyWhenAccessEnds(ErrorCode code, String expected) {
        RecordingSink sink = new RecordingSink();
        sink.openFeed((_, _) -> new IdleFeed(), () -> confirmation, new FeedRequest("reader", List.of(), null, 0, 0));
        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        sink.handleEvent(new FeedEvent(8, false, true, true, List.of(), List.of()));
        sink.handleFailure(new LockstepException(code, "the feed ends"));

        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        embedded.runPendingTasks();

        assertThat(String.join(" ", sent)).isEqualTo(expected);
        assertThat(queuedBytes).hasValue(0);
    }

    @Test
    void discardsQueuedEventsAtARevocationAfterAnotherFailure() {
        RecordingSink sink = openSink();
        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        sink.handleEvent(new FeedEvent(8, false, true, true, List.of(), List.of()));
        sink.handleFailure(new LockstepException(ErrorCode.VIEW_DROPPED, "the view was dropped"));
        sink.handleRevocation(new LockstepException(ErrorCode.PERMISSION_DENIED, "the grant was revoked"));
        embedded.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        embedded.runPendingTasks();

        assertThat(sent).containsExactly("failure");
        assertThat(queuedBytes).hasValue(0);
    }
}
