package dev.lockstep.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.sequencer.EntryOutcome;
import dev.lockstep.sequencer.EntryOutcome.Accepted;
import dev.lockstep.sequencer.EntryOutcome.Mismatch;
import dev.lockstep.sequencer.InputEntry;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubmissionBuilderTest {
    private final SubmissionBuilder builder = new SubmissionBuilder();

    @Test
    void mergesAStreamsConsecutiveEntriesAndSplitsTheirOutcome() {
        List<CompletableFuture<EntryOutcome>> outcomes = Stream.of(
                        createEntry(1, 3, 0, 1),
                        createEntry(4, 1, 0, 1),
                        createEntry(5, 2, 0, 1),
                        createEntry(9, 1, 0, 1),
                        createEntry(10, 1, 0, 1))
                .map(builder::addEntry)
                .toList();
        assertThat(builder.buildEntries()).containsExactly(createEntry(1, 6, 0, 3), createEntry(9, 2, 0, 2));

        builder.completeEntries(List.of(new Accepted(50, 10), new Mismatch(6)));

        assertThat(outcomes)
                .map(CompletableFuture::resultNow)
                .containsExactly(
                        new Accepted(50, 10),
                        new Accepted(50, 13),
                        new Accepted(50, 14),
                        new Mismatch(6),
                        new Mismatch(6));
    }

    @Test
    void keepsPartialRetriesLargeTransactionsAndOtherStreamsSeparate() {
        List<InputEntry> entries = List.of(
                createEntry(1, 3, 1, 1),
                createEntry(4, 2, 0, 1),
                createEntry(6, 1, 0, 2),
                createEntry(7, 1, 0, 1),
                createEntry(8, 1, 0, 1).withStream(2, true));
        entries.forEach(builder::addEntry);

        assertThat(builder.buildEntries()).isEqualTo(entries);
    }

    private static InputEntry createEntry(long firstSequence, int transactionCount, int skipCount, int chunkCount) {
        List<BlobSlice> chunks = Collections.nCopies(chunkCount, new BlobSlice(new BlobId(0, 0), 0, 100));
        return new InputEntry("producer", firstSequence, transactionCount, skipCount, chunks).withStream(1, true);
    }
}
