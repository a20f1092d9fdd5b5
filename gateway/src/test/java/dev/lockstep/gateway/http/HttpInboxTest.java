package dev.lockstep.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HttpInboxTest {
    @Test
    void refusesARequestWhoseBodyExceedsTheSharedLimitWithoutClosingItsConnection() {
        EmbeddedChannel channel = new EmbeddedChannel();
        HttpInbox inbox = new HttpInbox(channel, 0);
        channel.pipeline().addLast(inbox);

        channel.writeInbound(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/transactions"),
                new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[64 << 10])),
                LastHttpContent.EMPTY_LAST_CONTENT);

        assertThat(channel.isOpen()).isTrue();
        assertThat(inbox.takeItem(Duration.ZERO)).isInstanceOf(HttpInbox.Head.class);
        assertThatThrownBy(new RequestBody(inbox, () -> {})::read)
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
        inbox.discardInput();
    }
}
