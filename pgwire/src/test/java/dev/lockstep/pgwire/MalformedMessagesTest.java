package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.system.PostgresType;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends seeded random corruptions of valid messages. The server answers or disconnects, and never fails internally. */
@Timeout(120)
class MalformedMessagesTest {
    private static final int ROUND_COUNT = Integer.getInteger("lockstep.fuzzRounds", 3_000);
    private static final List<String> STATEMENTS = List.of(
            "SELECT $1, $2",
            "INSERT INTO t VALUES ($1, $2)",
            "COPY t FROM STDIN CSV HEADER",
            "COPY t FROM STDIN",
            "BEGIN",
            "ROLLBACK",
            "FETCH c",
            "");

    private final TestServer server = new TestServer();
    private final Random random = new Random(1);

    @AfterEach
    void checkStillServing() throws SQLException {
        try (server) {
            assertThat(server.queryRows("SELECT 1")).containsExactly("1");
        }
    }

    @Test
    void survivesCorruptMessageBodies() throws Exception {
        server.executeScript("CREATE TABLE t (a numeric(10,2), b text)");
        Set<String> sqlStates = new HashSet<>();
        try (Connection connection = server.connect("socketFactory=" + RecordingSocketFactory.class.getName())) {
            Socket socket = RecordingSocketFactory.lastSocket;
            for (int round = 0; round < ROUND_COUNT; round++) {
                MessageBuffer messages = new MessageBuffer();
                writeCorruptPipeline(messages);
                messages.beginMessage('Q')
                        .writeString("ROLLBACK; SHOW server_version")
                        .endMessage();
                socket.getOutputStream().write(messages.getBytes().toByteArray());
                readUntilVersion(new DataInputStream(socket.getInputStream()), sqlStates);
                assertThat(sqlStates).as("round=%d", round).doesNotContain("XX000");
            }
            assertThat(connection.isValid(0)).isTrue();
        }
        assertThat(sqlStates).contains("08P01", "22P03", "22P04");
    }

    @Test
    void closesConnectionsThatStartWithGarbage() throws IOException {
        for (int round = 0; round < 200; round++) {
            MessageBuffer startup = new MessageBuffer();
            startup.writeInt(21)
                    .writeInt(3 << 16)
                    .writeString("user")
                    .writeString("nobody")
                    .writeByte(0);
            startup.beginMessage('p')
                    .writeString("SCRAM-SHA-256")
                    .writeInt(9)
                    .writeString("n,,n=,r=x")
                    .endMessage();
            startup.beginMessage('Q').writeString("SELECT 1").endMessage();
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
                socket.getOutputStream().write(corruptBytes(startup.getBytes().toByteArray()));
                socket.shutdownOutput();
                assertThat(socket.getInputStream().readAllBytes())
                        .asString(UTF_8)
                        .doesNotContain("XX000", "server_version");
            }
        }
    }

    @Test
    void refusesOversizedMessageBeforeReadingIt() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            new DataOutputStream(socket.getOutputStream()).write(new byte[] {0x7F, 0, 0, 0});
            assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("FATAL", "limit");
        }
    }

    private void writeCorruptPipeline(MessageBuffer messages) {
        PostgresType type = PostgresType.values()[random.nextInt(PostgresType.values().length)];
        String statement = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
        int valueLength = type.getSizeBytes() > 0 ? type.getSizeBytes() : 8;
        writeMessage(
                messages,
                'P',
                body -> body.writeString("")
                        .writeString(statement)
                        .writeShort(2)
                        .writeInt(type.getOid())
                        .writeInt(0));
        writeMessage(messages, 'B', body -> {
            body.writeString("")
                    .writeString("")
                    .writeShort(1)
                    .writeShort(random.nextInt(2))
                    .writeShort(2)
                    .writeInt(valueLength);
            body.getBytes().writeRaw(corruptBytes(new byte[valueLength]));
            body.writeInt(-1).writeShort(1).writeShort(random.nextInt(2));
        });
        writeMessage(messages, 'D', body -> body.writeByte('P').writeString(""));
        writeMessage(messages, 'E', body -> body.writeString("").writeInt(1));
        writeMessage(
                messages,
                'd',
                body -> body.getBytes().writeRaw(corruptBytes("a,b\n1.5,\"x\"\"\"\r\n2\t\\x41\\N\n".getBytes(UTF_8))));
        messages.writeEmptyMessage('c');
        writeMessage(messages, 'C', body -> body.writeByte('S').writeString(""));
        messages.writeEmptyMessage('S');
    }

    private void writeMessage(MessageBuffer messages, char type, Consumer<MessageBuffer> bodyWriter) {
        MessageBuffer body = new MessageBuffer();
        bodyWriter.accept(body);
        byte[] bytes = body.getBytes().toByteArray();
        if (random.nextInt(8) == 0) {
            bytes = Arrays.copyOf(
                    corruptBytes(bytes), random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 4));
        }
        messages.beginMessage(type).getBytes().writeRaw(bytes);
        messages.endMessage();
    }

    private byte[] corruptBytes(byte[] bytes) {
        for (int count = random.nextInt(4); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return bytes;
    }

    /** Collects the SQLSTATEs up to the ReadyForQuery that follows SHOW. */
    private static void readUntilVersion(DataInputStream input, Set<String> sqlStates) throws IOException {
        boolean hasSeenVersion = false;
        while (true) {
            int type = input.readUnsignedByte();
            String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
            hasSeenVersion |= type == 'T' && body.contains("server_version");
            if (type == 'E') {
                sqlStates.add(body.substring(body.indexOf("\0C") + 2).substring(0, 5));
            } else if (type == 'Z' && hasSeenVersion) {
                return;
            }
        }
    }
}
