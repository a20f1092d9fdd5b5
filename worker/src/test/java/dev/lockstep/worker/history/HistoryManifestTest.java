package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.worker.history.HistoryManifest.Chunk;
import dev.lockstep.worker.history.HistoryManifest.Section;
import dev.lockstep.worker.output.ViewSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HistoryManifestTest {
    @Test
    void storesEachViewSetOnce() {
        List<Chunk> chunks = IntStream.range(0, 1_000)
                .mapToObj(index -> new Chunk(
                        index,
                        index + 1,
                        1,
                        0,
                        2_000,
                        List.of(
                                new Section(
                                        new ViewSet(IntStream.range(index / 500, 1_000)
                                                .toArray()),
                                        9,
                                        List.of(new BlobId(index, 1)),
                                        0),
                                new Section(ViewSet.EMPTY, 9, List.of(), 0))))
                .toList();
        HistoryManifest manifest = new HistoryManifest(0, chunks);
        StoredCodec<HistoryManifest> codec = StoredCodec.of(HistoryManifest.class);

        byte[] stored = codec.encode(manifest.toStoredForm());

        assertThat(stored.length).isLessThan(100 * chunks.size());
        assertThat(codec.decode(stored).resolveStoredForm()).isEqualTo(manifest);
    }

    @Test
    void storesOlderChunksAlikeInLaterCheckpoints() {
        HistoryManifest earlier = createManifest(5).toStoredForm();
        HistoryManifest later = createManifest(8).toStoredForm();

        assertThat(later.chunks().subList(0, 4)).isEqualTo(earlier.chunks().subList(0, 4));
        assertThat(later.resolveStoredForm()).isEqualTo(createManifest(8));
    }

    private static HistoryManifest createManifest(int chunkCount) {
        return new HistoryManifest(
                0,
                IntStream.range(0, chunkCount)
                        .mapToObj(index -> new Chunk(index, index + 1, 10, 10L * (chunkCount - index), 1, List.of()))
                        .toList());
    }
}
