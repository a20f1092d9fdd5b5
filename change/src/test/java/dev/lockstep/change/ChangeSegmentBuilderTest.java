package dev.lockstep.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeSegmentBuilderTest {
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final ChangeDraft draft = new ChangeDraft(SampleChanges.TABLE, builder);

    @Test
    void hashesTransactionsAlikeHoweverTheyArePacked() {
        List<Long> expected = new ArrayList<>();
        for (int seed = 0; seed < 200; seed++) {
            addChanges(new Random(seed), seed % 7);
            builder.commitTransaction();
            expected.addAll(buildHashes());
        }

        List<Long> actual = new ArrayList<>();
        Random packing = new Random(1);
        for (int seed = 0; seed < 200; seed++) {
            addChanges(packing, packing.nextInt(3));
            builder.rollBackTransaction();
            addChanges(new Random(seed), seed % 7);
            if (packing.nextInt(20) == 0) {
                actual.addAll(buildHashes());
            }
            builder.commitTransaction();
        }
        actual.addAll(buildHashes());

        assertThat(actual).isEqualTo(expected);
        assertThat(expected.stream().filter(hash -> hash != 0)).hasSize(171).doesNotHaveDuplicates();
    }

    @Test
    void hashesChunksLikeTheWholeTransaction() {
        addChanges(new Random(1), 20_000);
        builder.commitTransaction();
        long expected = buildHashes().getFirst();

        List<ChangeSegment> chunks = new ArrayList<>();
        Random random = new Random(1);
        for (int index = 0; index < 20_000; index++) {
            addChanges(random, 1);
            if (builder.isFull()) {
                chunks.add(builder.buildChunk());
            }
        }
        chunks.add(builder.buildChunk());

        assertThat(chunks).hasSizeGreaterThan(2);
        assertThat(hashChunks(chunks)).isEqualTo(expected);
        assertThat(hashChunks(chunks.reversed())).isNotEqualTo(expected);
        assertThat(builder.getPool().getValueCount()).isZero();
    }

    private void addChanges(Random random, int count) {
        for (int index = 0; index < count; index++) {
            SampleChanges.addRandomChange(draft, random);
        }
    }

    private List<Long> buildHashes() {
        return Longs.asList(TransactionHashes.hashTransactions(builder.buildSegment()));
    }

    private static long hashChunks(List<ChangeSegment> chunks) {
        return chunks.stream()
                .map(chunk -> TransactionHashes.hashSegment(chunk, TransactionHashes.TableIdentity::new))
                .reduce(TransactionHashes::appendChunk)
                .orElseThrow()
                .getHashes()[0];
    }
}
