package dev.lockstep.sequencer;

import dev.lockstep.log.LogClient;
import dev.lockstep.sequencer.LeaderChannel.Policy;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.storage.LeaseService;
import dev.lockstep.storage.LeaseUpdate;
import java.util.concurrent.CompletableFuture;

/** Changes the lease table through the sequencers' leader. */
record LeaseClient(LeaderChannel channel, LogClient log) implements LeaseService {
    @Override
    public long getUptimeMillis() {
        return log.getUptimeMillis();
    }

    @Override
    public CompletableFuture<LeaseService.WriterGrant> openWriter(LeaseService.WriterRequest request) {
        return channel.call(SequencerProtocol.OPEN_WRITER, () -> request, Policy.BACKGROUND);
    }

    @Override
    public CompletableFuture<Boolean> releaseBlobs(LeaseService.WriterRelease release) {
        return channel.call(SequencerProtocol.RELEASE_BLOBS, () -> release, Policy.BACKGROUND);
    }

    @Override
    public CompletableFuture<Boolean> updateLeases(LeaseUpdate update) {
        return channel.call(SequencerProtocol.UPDATE_LEASES, () -> update, Policy.WRITE);
    }
}
