package dev.lockstep.client.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final List<Column> COLUMNS = List.of(new Column("amount", DataType.numeric(18, 2), true));
    private static final Message.EncodedRows ROWS = new Message.EncodedRows(1, 2, new byte[] {3, 4});
    private static final List<Message> MESSAGES = List.of(
            new Message.Hello(Message.PROTOCOL_VERSION, "user", "first", Message.Position.INITIAL),
            new Message.Authentication("proof"),
            new Message.Heartbeat(5),
            new Message.Position(-1, new Cursor(3, 2)),
            new Message.Failure(1, ErrorCode.SEQUENCE_GAP, "gap"),
            new Message.DescribeTable(2, "accounts"),
            new Message.TableDescription(2, new TableDefinition(3, "accounts", COLUMNS, List.of(0)), new byte[] {0}, 1),
            new Message.GetProducer(4, "payments"),
            new Message.ProducerState(4, 9),
            new Message.OpenEpoch(4, "payments", 11, -12, 10L),
            new Message.NewestEpoch(4, 11, 9, -5),
            new Message.Query(5, List.of("SELECT 1", "SELECT 'é'"), null, 100L, 7, new Cursor(6, 2)),
            new Message.Cancel(5),
            new Message.Execute(6, "COMMIT"),
            new Message.ResultPage(5, ROWS),
            new Message.ResultEnd(5, 8, new Cursor(8, 2), List.of(COLUMNS, List.of()), List.of(0L, 3L)),
            new Message.OpenProducer("payments", 10, 11, 12L, -5),
            new Message.DeclareTable(3, -4),
            new Message.DeclareColumn(3, 7),
            new Message.AlreadyApplied(5),
            new Message.Refusal(ErrorCode.SEQUENCE_CONFLICT, "conflict", true),
            new Message.Append(true, new byte[] {1}),
            new Message.Rollback(),
            new Message.Acknowledgment(1, new Cursor(2, 4), 3),
            new Message.Subscribe(
                    List.of(new Message.ViewFilter("a", null), new Message.ViewFilter("b", "x = 1")),
                    new Cursor(11, 2),
                    250,
                    List.of(3, 4)),
            new Message.FeedStart(List.of(COLUMNS), List.of(3)),
            new Message.FeedPage(
                    new Cursor(12, 2, false),
                    true,
                    false,
                    List.of(ROWS),
                    List.of(new Message.ViewFailure(0, ErrorCode.DIVISION_BY_ZERO, "zero"))));

    private static byte[] encodeMessage(Message message) {
        ByteWriter writer = new ByteWriter();
        MessageCodec.writeMessage(message, writer);
        return writer.toByteArray();
    }

    @Test
    void decodesEveryTypeOfMessageFromSingleBytes() {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(1024));
        for (Message message : MESSAGES) {
            ByteWriter frame = new ByteWriter();
            FrameEncoder.writeFrame(message, frame);
            IntStream.range(0, frame.getSize())
                    .forEach(index -> channel.writeInbound(Unpooled.wrappedBuffer(frame.getArray(), index, 1)));

            assertThat(channel.<Message>readInbound())
                    .usingRecursiveComparison()
                    .withStrictTypeChecking()
                    .isEqualTo(message);
        }
        assertThat(MESSAGES).hasSameSizeAs(Message.class.getPermittedSubclasses());
    }

    @Test
    void decodesOrRefusesEveryMutationOfOneByte() {
        int refusalCount = 0;
        for (Message message : MESSAGES) {
            byte[] original = encodeMessage(message);
            for (int mutation = 0; mutation < 256 * original.length; mutation++) {
                byte[] bytes = original.clone();
                bytes[mutation / 256] = (byte) mutation;
                try {
                    MessageCodec.readMessage(new ByteReader(bytes));
                } catch (LockstepException refusal) {
                    assertThat(refusal.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED);
                    refusalCount++;
                }
            }
        }
        assertThat(refusalCount).isPositive();
    }
}
