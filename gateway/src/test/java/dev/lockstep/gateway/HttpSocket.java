package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An HTTP connection whose bytes a test sends when it chooses. Single quotes stand for double quotes. */
final class HttpSocket implements AutoCloseable {
    private final TestHttpClient client;
    private final Socket socket;

    HttpSocket(TestHttpClient client) throws IOException {
        this(client, client.port());
    }

    HttpSocket(TestHttpClient client, int port) throws IOException {
        this.client = client;
        this.socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
    }

    void sendHead(String path, int contentLength, String... headers) throws IOException {
        sendText(formatHead(path, contentLength, headers));
    }

    String formatHead(String path, int contentLength, String... headers) {
        return "POST %s HTTP/1.1\r\nauthorization: %s\r\ncontent-length: %d\r\n%s\r\n"
                .formatted(
                        path,
                        client.headers().get("authorization"),
                        contentLength,
                        Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()));
    }

    void sendRequest(String path, String body, String... headers) throws IOException {
        sendHead(path, body.length(), headers);
        sendText(body);
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.replace('\'', '"').getBytes(UTF_8));
    }

    void endOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Returns the input up to the end of the first marker. */
    String readUntil(String marker) throws IOException {
        StringBuilder text = new StringBuilder();
        while (text.indexOf(marker) < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).as("the byte after %s", text).isNotNegative();
            text.append((char) next);
        }
        return text.toString();
    }

    String readRemaining() throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
