package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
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

    @Test
    void decodesNoRequestAfterAnOverflow() {
        int maxPipelineDepth = 32;
        EmbeddedChannel channel = new EmbeddedChannel();
        HttpInbox inbox = new HttpInbox(channel, 0);
        channel.pipeline().addLast(new HttpServerCodec(new HttpDecoderConfig(), maxPipelineDepth), inbox);

        for (int index = 0; index < 10 * maxPipelineDepth && channel.isOpen(); index++) {
            channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", US_ASCII));
        }
        inbox.discardInput();

        assertThat(inbox.hasOverflowed()).isTrue();
        assertThat(channel.isOpen()).as("the codec is below maxPipelineDepth").isTrue();
    }
}
