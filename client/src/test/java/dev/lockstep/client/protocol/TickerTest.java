package dev.lockstep.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TickerTest {
    @Test
    void keepsTickingAfterAListenerHasThrown() {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
        try {
            Channel failing = new LocalChannel();
            Channel healthy = new LocalChannel();
            Stream.of(failing, healthy)
                    .forEach(channel -> eventLoops.register(channel).syncUninterruptibly());
            CountDownLatch ticks = new CountDownLatch(3);
            eventLoops.execute(() -> {
                Ticker.addListener(failing, () -> {
                    throw new IllegalStateException("from a listener");
                });
                Ticker.addListener(healthy, ticks::countDown);
            });

            assertThat(Uninterruptibles.awaitUninterruptibly(ticks, 20, TimeUnit.SECONDS))
                    .isTrue();
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
