package dev.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import dev.lockstep.pgwire.wire.MessageBuffer;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client that sends protocol messages in any order. It describes a reply by its type, followed by the tag of a
 * CommandComplete, the SQLSTATE of an error, the first value of a row, or the status of a ReadyForQuery.
 */
final class ProtocolClient implements AutoCloseable {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final String CLIENT_FIRST = "n=,r=0123456789abcdef";

    private final int port;
    private final Socket socket;
    private final DataInputStream input;
    private MessageBuffer output = new MessageBuffer();
    private String serverFirst = "";
    private byte[] cancelKey = new byte[0];
    private byte[] lastBody = new byte[0];

    ProtocolClient(TestServer server) throws IOException {
        port = server.getPort();
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Returns a client that is logged in as the superuser. */
    static ProtocolClient connect(TestServer server) throws IOException {
        ProtocolClient client = new ProtocolClient(server);
        client.beginLogin(TestServer.USER_NAME);
        client.finishLogin(TestServer.PASSWORD);
        return client;
    }

    /** Runs the login up to the client's proof. */
    void beginLogin(String userName) throws IOException {
        output.writeInt(0).writeInt(3 << 16).writeString("user").writeString(userName);
        output.writeByte(0).setInt(0, output.getBytes().getSize());
        byte[] clientFirst = ("n,," + CLIENT_FIRST).getBytes(UTF_8);
        addMessage(
                'p',
                body -> body.writeString(MECHANISM.getName())
                        .writeInt(clientFirst.length)
                        .getBytes()
                        .writeRaw(clientFirst));
        flush();
        readReply();
        readReply();
        serverFirst = new String(lastBody, Integer.BYTES, lastBody.length - Integer.BYTES, UTF_8);
    }

    /** Sends the proof, and returns the last reply. */
    String finishLogin(String password) throws IOException {
        String[] fields = serverFirst.split(",", -1);
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM,
                StringPreparation.POSTGRESQL_PREPARATION,
                password.toCharArray(),
                Base64.getDecoder().decode(fields[1].substring(2)),
                Integer.parseInt(fields[2].substring(2)));
        byte[] clientKey = ScramFunctions.clientKey(MECHANISM, saltedPassword);
        String clientFinal = "c=biws," + fields[0];
        byte[] proof = ScramFunctions.clientProof(
                clientKey,
                ScramFunctions.clientSignature(
                        MECHANISM,
                        ScramFunctions.storedKey(MECHANISM, clientKey),
                        String.join(",", CLIENT_FIRST, serverFirst, clientFinal)));
        addData('p', (clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof)).getBytes(UTF_8));
        return readReplies().getLast();
    }

    ProtocolClient addMessage(char type, Consumer<MessageBuffer> bodyWriter) {
        bodyWriter.accept(output.beginMessage(type));
        output.endMessage();
        return this;
    }

    ProtocolClient addData(char type, byte[] bytes) {
        return addMessage(type, body -> body.getBytes().writeRaw(bytes));
    }

    ProtocolClient addQuery(String text) {
        return addMessage('Q', body -> body.writeString(text));
    }

    ProtocolClient addParse(String name, String text) {
        return addMessage('P', body -> body.writeString(name).writeString(text).writeShort(0));
    }

    ProtocolClient addBind(String portalName, String statementName) {
        return addMessage(
                'B',
                body -> body.writeString(portalName)
                        .writeString(statementName)
                        .writeInt(0)
                        .writeShort(0));
    }

    ProtocolClient addExecute(String portalName, int maxRowCount) {
        return addMessage('E', body -> body.writeString(portalName).writeInt(maxRowCount));
    }

    /** Adds the Parse, Bind and Execute of an unnamed statement. */
    ProtocolClient addStatement(String text) {
        return addParse("", text).addBind("", "").addExecute("", 0);
    }

    List<String> sync() throws IOException {
        return addMessage('S', _ -> {}).readReplies();
    }

    List<String> runQuery(String text) throws IOException {
        return addQuery(text).readReplies();
    }

    void flush() throws IOException {
        byte[] bytes = output.getBytes().toByteArray();
        output = new MessageBuffer();
        socket.getOutputStream().write(bytes);
    }

    /** Sends the added messages, and reads up to the next ReadyForQuery or the end of the connection. */
    List<String> readReplies() throws IOException {
        flush();
        List<String> replies = new ArrayList<>();
        for (String reply; (reply = readReply()) != null; ) {
            replies.add(reply);
            if (reply.startsWith("Z")) {
                break;
            }
        }
        return replies;
    }

    /** Returns null at the end of the connection. */
    String readReply() throws IOException {
        int type = input.read();
        if (type < 0) {
            return null;
        }
        lastBody = input.readNBytes(input.readInt() - Integer.BYTES);
        cancelKey = type == 'K' ? lastBody : cancelKey;
        String text = new String(lastBody, UTF_8);
        return (char) type
                + switch (type) {
                    case 'C' -> " " + text.substring(0, text.length() - 1);
                    case 'E' -> " " + text.substring(text.indexOf("\0C") + 2).substring(0, 5);
                    case 'D' ->
                        " " + new String(lastBody, 6, ByteBuffer.wrap(lastBody).getInt(2), UTF_8);
                    case 'Z' -> " " + text;
                    default -> "";
                };
    }

    /** Returns once the server has handled a cancel request. */
    void cancelStatement() throws IOException {
        try (Socket request = new Socket(InetAddress.getLoopbackAddress(), port)) {
            request.getOutputStream()
                    .write(ByteBuffer.allocate(16)
                            .putInt(16)
                            .putInt(80_877_102)
                            .put(cancelKey)
                            .array());
            request.getInputStream().readAllBytes();
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
