package dev.lockstep.worker.exchange;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.transport.rpc.Messenger.EncodedMessage;
import dev.lockstep.worker.exchange.ExchangeSpool.SpoolFile;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One link's messages of consecutive whole timestamps, in a file of the {@link ExchangeSpool}. */
final class SpooledBatch {
    private final ExchangeSpool spool;
    private final SpoolFile file;
    private NavigableMap<Round, RetainedMessage> loadedMessages = Collections.emptyNavigableMap();
    private boolean isReading;
    private boolean isDeleted;

    SpooledBatch(ExchangeSpool spool, Map<Round, RetainedMessage> messages) {
        ByteWriter writer = new ByteWriter();
        messages.forEach((round, retained) -> writer.writeVarint(round.timestamp())
                .writeVarint(round.index())
                .writeBytes(retained.message().bytes())
                .writeVarint(retained.sequence())
                .writeVarint(retained.offsetBytes()));
        this.spool = spool;
        this.file = spool.writeFile(writer.toByteArray());
    }

    /** Returns the messages if they are in memory. Otherwise it returns none, reads them, and later runs one of the listeners. */
    NavigableMap<Round, RetainedMessage> loadMessages(Runnable loadListener, Runnable failureListener) {
        if (loadedMessages.isEmpty() && !isReading) {
            isReading = true;
            spool.readFile(
                    file,
                    bytes -> {
                        isReading = false;
                        if (!isDeleted) {
                            loadedMessages = decodeMessages(new ByteReader(bytes));
                            loadListener.run();
                        }
                    },
                    failureListener);
        }
        return loadedMessages;
    }

    void unloadMessages() {
        loadedMessages = Collections.emptyNavigableMap();
    }

    void deleteFile() {
        isDeleted = true;
        spool.deleteFile(file);
    }

    private static NavigableMap<Round, RetainedMessage> decodeMessages(ByteReader reader) {
        NavigableMap<Round, RetainedMessage> messages = new TreeMap<>();
        while (reader.hasRemaining()) {
            Round round = new Round(reader.readVarint(), reader.readVarintAsInt());
            EncodedMessage message = new EncodedMessage(ExchangeMessage.TYPE.lane(), reader.readBytes());
            messages.put(round, new RetainedMessage(message, reader.readVarint(), reader.readVarint()));
        }
        return messages;
    }
}
