package dev.lockstep.client.protocol;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.protocol.Message.Acknowledgment;
import dev.lockstep.client.protocol.Message.AlreadyApplied;
import dev.lockstep.client.protocol.Message.Append;
import dev.lockstep.client.protocol.Message.Authentication;
import dev.lockstep.client.protocol.Message.Cancel;
import dev.lockstep.client.protocol.Message.DeclareTable;
import dev.lockstep.client.protocol.Message.DescribeTable;
import dev.lockstep.client.protocol.Message.EncodedRows;
import dev.lockstep.client.protocol.Message.Execute;
import dev.lockstep.client.protocol.Message.Failure;
import dev.lockstep.client.protocol.Message.FeedPage;
import dev.lockstep.client.protocol.Message.FeedStart;
import dev.lockstep.client.protocol.Message.GetProducer;
import dev.lockstep.client.protocol.Message.Heartbeat;
import dev.lockstep.client.protocol.Message.Hello;
import dev.lockstep.client.protocol.Message.OpenProducer;
import dev.lockstep.client.protocol.Message.ProducerState;
import dev.lockstep.client.protocol.Message.Query;
import dev.lockstep.client.protocol.Message.Refusal;
import dev.lockstep.client.protocol.Message.ResultEnd;
import dev.lockstep.client.protocol.Message.ResultPage;
import dev.lockstep.client.protocol.Message.Rollback;
import dev.lockstep.client.protocol.Message.Subscribe;
import dev.lockstep.client.protocol.Message.TableDescription;
import dev.lockstep.client.protocol.Message.ViewFailure;
import dev.lockstep.client.protocol.Message.ViewFilter;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodes a message as a type byte followed by its fields in order. Decoding is safe on untrusted bytes. */
public final class MessageCodec {
    private record Type<T extends Message>(
            int id, Class<T> messageClass, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        void writeMessage(Message message, ByteWriter writer) {
            encoder.accept(messageClass.cast(message), writer.writeByte(id));
        }
    }

    private static final Map<Class<?>, Type<?>> TYPES_BY_CLASS = new HashMap<>();
    private static final Map<Integer, Type<?>> TYPES_BY_ID = new HashMap<>();

    static {
        registerConnectionTypes();
        registerRequestTypes();
        registerEpochTypes();
        registerProducerTypes();
        registerFeedTypes();
    }

    private MessageCodec() {}

    public static void writeMessage(Message message, ByteWriter writer) {
        requireNonNull(TYPES_BY_CLASS.get(message.getClass())).writeMessage(message, writer);
    }

    public static Message readMessage(ByteReader reader) {
        int typeId = reader.readByte();
        Type<?> type = TYPES_BY_ID.get(typeId);
        if (type == null) {
            throw reader.createMalformedError("message type", typeId);
        }
        Message message = type.decoder().apply(reader);
        if (reader.hasRemaining()) {
            throw reader.createMalformedError("trailing byte count", reader.getRemaining());
        }
        return message;
    }

    private static <T extends Message> void registerType(
            int id, Class<T> messageClass, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
        Type<T> type = new Type<>(id, messageClass, encoder, decoder);
        TYPES_BY_CLASS.put(messageClass, type);
        TYPES_BY_ID.put(id, type);
    }

    private static void registerConnectionTypes() {
        registerType(
                1,
                Hello.class,
                (message, out) -> writePosition(
                        message.seen(),
                        out.writeVarint(message.protocolVersion())
                                .writeString(message.userName())
                                .writeString(message.scramMessage())),
                MessageCodec::readHello);
        registerType(
                2,
                Authentication.class,
                (message, out) -> out.writeString(message.scramMessage()),
                in -> new Authentication(in.readString()));
        registerType(
                3,
                Heartbeat.class,
                (message, out) -> out.writeVarint(message.stallMillis()),
                in -> new Heartbeat(in.readVarint()));
        registerType(
                4,
                Failure.class,
                (message, out) -> out.writeVarint(message.requestId())
                        .writeVarint(message.code().getId())
                        .writeString(message.message()),
                in -> new Failure(in.readVarint(), ErrorCode.fromId(in.readVarintAsInt()), in.readString()));
        registerType(5, Message.Position.class, MessageCodec::writePosition, MessageCodec::readPosition);
    }

    private static void registerRequestTypes() {
        registerType(
                10,
                DescribeTable.class,
                (message, out) -> out.writeVarint(message.requestId()).writeString(message.tableName()),
                in -> new DescribeTable(in.readVarint(), in.readString()));
        registerType(
                11,
                TableDescription.class,
                (message, out) -> {
                    message.table().writeTo(out.writeVarint(message.requestId()));
                    out.writeBytes(message.defaults()).writeVarint(message.minInsertWidth());
                },
                in -> new TableDescription(
                        in.readVarint(), TableDefinition.readFrom(in), in.readBytes(), in.readVarintAsInt()));
        registerType(
                12,
                GetProducer.class,
                (message, out) -> out.writeVarint(message.requestId()).writeString(message.producerId()),
                in -> new GetProducer(in.readVarint(), in.readString()));
        registerType(
                13,
                ProducerState.class,
                (message, out) -> out.writeVarint(message.requestId()).writeVarint(message.lastSequence()),
                in -> new ProducerState(in.readVarint(), in.readVarint()));
        registerType(
                18,
                Cancel.class,
                (message, out) -> out.writeVarint(message.requestId()),
                in -> new Cancel(in.readVarint()));
        registerType(14, Query.class, MessageCodec::writeQuery, MessageCodec::readQuery);
        registerType(
                15,
                Execute.class,
                (message, out) -> out.writeVarint(message.requestId())
                        .writeString(message.sql())
                        .writeVarint(message.minTimestamp()),
                in -> new Execute(in.readVarint(), in.readString(), in.readVarint()));
        registerType(
                16,
                ResultPage.class,
                (message, out) -> writeRows(message.rows(), out.writeVarint(message.requestId())),
                in -> new ResultPage(in.readVarint(), readRows(in)));
        registerType(
                17,
                ResultEnd.class,
                (message, out) -> {
                    writeSchemas(
                            message.schemas(),
                            out.writeVarint(message.requestId())
                                    .writeVarint(message.timestamp())
                                    .writeNullable(message.cursor(), Cursor::writeTo));
                    out.writeList(message.rowCounts(), (count, _) -> out.writeVarint(count));
                },
                in -> new ResultEnd(
                        in.readVarint(),
                        in.readVarint(),
                        in.readNullable(Cursor::readFrom),
                        readSchemas(in),
                        in.readList(ByteReader::readVarint)));
    }

    private static void registerEpochTypes() {
        registerType(
                60,
                Message.OpenEpoch.class,
                (message, out) -> out.writeVarint(message.requestId())
                        .writeString(message.producerId())
                        .writeLong(message.epochId())
                        .writeLong(message.expectedEpochId())
                        .writeNullable(message.firstSequence(), MessageCodec::writeLong),
                in -> new Message.OpenEpoch(
                        in.readVarint(),
                        in.readString(),
                        in.readLong(),
                        in.readLong(),
                        in.readNullable(ByteReader::readVarint)));
        registerType(
                61,
                Message.NewestEpoch.class,
                (message, out) -> out.writeVarint(message.requestId())
                        .writeLong(message.epochId())
                        .writeVarint(message.startSequence())
                        .writeLong(message.ownerHash()),
                in -> new Message.NewestEpoch(in.readVarint(), in.readLong(), in.readVarint(), in.readLong()));
    }

    private static void registerProducerTypes() {
        registerType(
                20,
                OpenProducer.class,
                (message, out) -> out.writeString(message.producerId())
                        .writeVarint(message.firstSequence())
                        .writeLong(message.epochId())
                        .writeNullable(message.replayEndSequence(), MessageCodec::writeLong)
                        .writeLong(message.ownerHash()),
                in -> new OpenProducer(
                        in.readString(),
                        in.readVarint(),
                        in.readLong(),
                        in.readNullable(ByteReader::readVarint),
                        in.readLong()));
        registerType(
                21,
                Append.class,
                (message, out) -> out.writeBoolean(message.isPartial()).writeBytes(message.segment()),
                in -> new Append(in.readBoolean(), in.readBytes()));
        registerType(22, Rollback.class, (_, _) -> {}, _ -> new Rollback());
        registerType(
                23,
                Acknowledgment.class,
                (message, out) -> {
                    message.cursor().writeTo(out.writeVarint(message.transactionCount()));
                    out.writeVarint(message.firstIndex());
                },
                in -> new Acknowledgment(in.readVarintAsInt(), Cursor.readFrom(in), in.readVarintAsInt()));
        registerType(
                24,
                DeclareTable.class,
                (message, out) -> out.writeVarint(message.tableId()).writeLong(message.schemaHash()),
                in -> new DeclareTable(in.readVarintAsInt(), in.readLong()));
        registerType(
                27,
                Message.DeclareColumn.class,
                (message, out) -> out.writeVarint(message.tableId()).writeVarint(message.columnIndex()),
                in -> new Message.DeclareColumn(in.readVarintAsInt(), in.readVarintAsInt()));
        registerType(
                25,
                AlreadyApplied.class,
                (message, out) -> out.writeVarint(message.transactionCount()),
                in -> new AlreadyApplied(in.readVarintAsInt()));
        registerType(
                26,
                Refusal.class,
                (message, out) -> out.writeVarint(message.code().getId())
                        .writeString(message.message())
                        .writeBoolean(message.coversEarlierConnections()),
                in -> new Refusal(ErrorCode.fromId(in.readVarintAsInt()), in.readString(), in.readBoolean()));
    }

    private static void registerFeedTypes() {
        registerType(30, Subscribe.class, MessageCodec::writeSubscribe, MessageCodec::readSubscribe);
        registerType(
                31,
                FeedStart.class,
                (message, out) -> {
                    writeSchemas(message.schemas(), out);
                    out.writeIntList(message.viewIds());
                },
                in -> new FeedStart(readSchemas(in), in.readIntList()));
        registerType(32, FeedPage.class, MessageCodec::writeFeedPage, MessageCodec::readFeedPage);
    }

    private static Hello readHello(ByteReader reader) {
        int protocolVersion = reader.readVarintAsInt();
        if (protocolVersion != Message.PROTOCOL_VERSION) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED,
                    "protocolVersion=%d is not the supported %d; use the Java client of the cluster's release",
                    protocolVersion,
                    Message.PROTOCOL_VERSION);
        }
        return new Hello(protocolVersion, reader.readString(), reader.readString(), readPosition(reader));
    }

    private static void writePosition(Message.Position position, ByteWriter writer) {
        position.cursor().writeTo(writer.writeLong(position.clusterId()));
    }

    private static Message.Position readPosition(ByteReader reader) {
        return new Message.Position(reader.readLong(), Cursor.readFrom(reader));
    }

    private static void writeQuery(Query query, ByteWriter writer) {
        writer.writeVarint(query.requestId())
                .writeList(query.queries(), MessageCodec::writeString)
                .writeNullable(query.asOfTimestamp(), MessageCodec::writeLong)
                .writeNullable(query.maxStalenessMillis(), MessageCodec::writeLong)
                .writeVarint(query.minTimestamp())
                .writeNullable(query.minCursor(), Cursor::writeTo);
    }

    private static Query readQuery(ByteReader reader) {
        return new Query(
                reader.readVarint(),
                reader.readList(ByteReader::readString),
                reader.readNullable(ByteReader::readVarint),
                reader.readNullable(ByteReader::readVarint),
                reader.readVarint(),
                reader.readNullable(Cursor::readFrom));
    }

    private static void writeSubscribe(Subscribe subscribe, ByteWriter writer) {
        writer.writeList(
                        subscribe.views(),
                        (view, out) -> out.writeString(view.viewName())
                                .writeNullable(view.predicate(), MessageCodec::writeString))
                .writeNullable(subscribe.cursor(), Cursor::writeTo)
                .writeVarint(subscribe.minIntervalMillis())
                .writeIntList(subscribe.viewIds());
    }

    private static Subscribe readSubscribe(ByteReader reader) {
        return new Subscribe(
                reader.readList(in -> new ViewFilter(in.readString(), in.readNullable(ByteReader::readString))),
                reader.readNullable(Cursor::readFrom),
                reader.readVarint(),
                reader.readIntList());
    }

    private static void writeFeedPage(FeedPage page, ByteWriter writer) {
        page.cursor().writeTo(writer);
        writer.writeBoolean(page.isSnapshot())
                .writeBoolean(page.isComplete())
                .writeList(page.parts(), MessageCodec::writeRows)
                .writeList(
                        page.errors(),
                        (error, out) -> out.writeVarint(error.viewIndex())
                                .writeVarint(error.code().getId())
                                .writeString(error.message()));
    }

    private static FeedPage readFeedPage(ByteReader reader) {
        return new FeedPage(
                Cursor.readFrom(reader),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readList(MessageCodec::readRows),
                reader.readList(in -> new ViewFailure(
                        in.readVarintAsInt(), ErrorCode.fromId(in.readVarintAsInt()), in.readString())));
    }

    private static void writeRows(EncodedRows rows, ByteWriter writer) {
        writer.writeVarint(rows.index()).writeVarint(rows.rowCount()).writeBytes(rows.bytes());
    }

    private static EncodedRows readRows(ByteReader reader) {
        return new EncodedRows(reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readBytes());
    }

    private static void writeSchemas(List<List<Column>> schemas, ByteWriter writer) {
        writer.writeList(schemas, (columns, out) -> out.writeList(columns, Column::writeTo));
    }

    private static List<List<Column>> readSchemas(ByteReader reader) {
        return reader.readList(in -> in.readList(Column::readFrom));
    }

    private static void writeString(String value, ByteWriter writer) {
        writer.writeString(value);
    }

    private static void writeLong(Long value, ByteWriter writer) {
        writer.writeVarint(value);
    }
}
