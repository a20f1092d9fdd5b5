package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftFileFormat.Entry;
import dev.lockstep.sequencer.raft.RaftFileFormat.Snapshot;
import dev.lockstep.sequencer.raft.RaftProtocol.Append;
import dev.lockstep.sequencer.raft.RaftProtocol.AppendFailure;
import dev.lockstep.sequencer.raft.RaftProtocol.AppendSuccess;
import dev.lockstep.sequencer.raft.RaftProtocol.Ballot;
import dev.lockstep.sequencer.raft.RaftProtocol.Body;
import dev.lockstep.sequencer.raft.RaftProtocol.Candidacy;
import dev.lockstep.sequencer.raft.RaftProtocol.ChunkRequest;
import dev.lockstep.sequencer.raft.RaftProtocol.Install;
import dev.lockstep.sequencer.raft.RaftProtocol.Round;
import dev.lockstep.sequencer.raft.RaftProtocol.Transfer;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between MicroRaft's model objects and the records that are sent and stored. */
final class RaftModels {
    static final String GROUP_ID = "sequencers";
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private final RaftGroupMembersView membersView;

    RaftModels(int memberCount) {
        List<RaftEndpoint> members = IntStream.range(0, memberCount)
                .<RaftEndpoint>mapToObj(Member::new)
                .toList();
        this.membersView = FACTORY.createRaftGroupMembersViewBuilder()
                .setMembers(members)
                .setVotingMembers(members)
                .build();
    }

    RaftGroupMembersView getMembersView() {
        return membersView;
    }

    static LogEntry createLogEntry(Entry entry) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOperation(entry.command())
                .build();
    }

    static Entry convertLogEntry(LogEntry entry) {
        return new Entry(entry.getIndex(), entry.getTerm(), (byte[]) entry.getOperation());
    }

    SnapshotEntry createSnapshotEntry(Snapshot snapshot) {
        List<SnapshotPage> pages = SnapshotPage.splitChunks(snapshot.chunks());
        int chunkCount = pages.size();
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(snapshot.position().index())
                .setTerm(snapshot.position().term())
                .setGroupMembersView(membersView)
                .setSnapshotChunks(IntStream.range(0, chunkCount)
                        .mapToObj(index -> createChunk(snapshot.position(), index, chunkCount, pages.get(index)))
                        .toList())
                .build();
    }

    static Body convertMessage(RaftMessage message) {
        return switch (message) {
            case AppendEntriesRequest append ->
                new Append(
                        new LogPosition(append.getPreviousLogTerm(), append.getPreviousLogIndex()),
                        append.getCommitIndex(),
                        append.getLogEntries().stream()
                                .map(RaftModels::convertLogEntry)
                                .toList(),
                        new Round(append.getQuerySequenceNumber(), append.getFlowControlSequenceNumber()));
            case AppendEntriesSuccessResponse success ->
                new AppendSuccess(
                        success.getLastLogIndex(),
                        new Round(success.getQuerySequenceNumber(), success.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse failure ->
                new AppendFailure(
                        failure.getExpectedNextIndex(),
                        new Round(failure.getQuerySequenceNumber(), failure.getFlowControlSequenceNumber()));
            case InstallSnapshotRequest install -> convertInstall(install);
            case InstallSnapshotResponse request ->
                new ChunkRequest(
                        request.getSnapshotIndex(),
                        request.getRequestedSnapshotChunkIndex(),
                        new Round(request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber()));
            case PreVoteRequest request ->
                new Candidacy(true, true, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case VoteRequest request ->
                new Candidacy(
                        false,
                        request.isSticky(),
                        new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> new Ballot(true, response.isGranted());
            case VoteResponse response -> new Ballot(false, response.isGranted());
            case TriggerLeaderElectionRequest request ->
                new Transfer(new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            default -> throw new IllegalArgumentException("message=%s has no wire format".formatted(message));
        };
    }

    RaftMessage createMessage(Member sender, int term, Body body) {
        return switch (body) {
            case Append append -> createAppend(sender, term, append);
            case AppendSuccess(long lastLogIndex, Round round) ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(lastLogIndex)
                        .setQuerySequenceNumber(round.queryNumber())
                        .setFlowControlSequenceNumber(round.flowControlNumber())
                        .build();
            case AppendFailure(long nextIndex, Round round) ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(nextIndex)
                        .setQuerySequenceNumber(round.queryNumber())
                        .setFlowControlSequenceNumber(round.flowControlNumber())
                        .build();
            case RaftProtocol.SyncNotice _ ->
                throw new IllegalArgumentException("a SyncNotice is no message of MicroRaft");
            case Install install -> createInstall(sender, term, install);
            case ChunkRequest request -> createChunkRequest(sender, term, request);
            case Candidacy candidacy -> createCandidacy(sender, term, candidacy);
            case Ballot ballot -> createBallot(sender, term, ballot);
            case Transfer(LogPosition position) ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(position.term())
                        .setLastLogIndex(position.index())
                        .build();
        };
    }

    private static Install convertInstall(InstallSnapshotRequest install) {
        SnapshotChunk chunk = install.getSnapshotChunk();
        return new Install(
                new LogPosition(install.getSnapshotTerm(), install.getSnapshotIndex()),
                install.getTotalSnapshotChunkCount(),
                chunk == null ? 0 : chunk.getSnapshotChunkIndex(),
                chunk == null ? null : (SnapshotPage) chunk.getOperation(),
                install.getSnapshottedMembers().stream().map(Member.class::cast).toList(),
                new Round(install.getQuerySequenceNumber(), install.getFlowControlSequenceNumber()));
    }

    private static RaftMessage createAppend(Member sender, int term, Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setPreviousLogTerm(append.previous().term())
                .setPreviousLogIndex(append.previous().index())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(append.entries().stream()
                        .map(RaftModels::createLogEntry)
                        .toList())
                .setQuerySequenceNumber(append.round().queryNumber())
                .setFlowControlSequenceNumber(append.round().flowControlNumber())
                .build();
    }

    private RaftMessage createInstall(Member sender, int term, Install install) {
        SnapshotPage chunk = install.chunk();
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSenderLeader(true)
                .setSnapshotTerm(install.position().term())
                .setSnapshotIndex(install.position().index())
                .setTotalSnapshotChunkCount(install.chunkCount())
                .setSnapshotChunk(
                        chunk == null
                                ? null
                                : createChunk(install.position(), install.chunkIndex(), install.chunkCount(), chunk))
                .setSnapshottedMembers(List.copyOf(install.holders()))
                .setGroupMembersView(membersView)
                .setQuerySequenceNumber(install.round().queryNumber())
                .setFlowControlSequenceNumber(install.round().flowControlNumber())
                .build();
    }

    private static RaftMessage createChunkRequest(Member sender, int term, ChunkRequest request) {
        return FACTORY.createInstallSnapshotResponseBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSnapshotIndex(request.snapshotIndex())
                .setRequestedSnapshotChunkIndex(request.chunkIndex())
                .setQuerySequenceNumber(request.round().queryNumber())
                .setFlowControlSequenceNumber(request.round().flowControlNumber())
                .build();
    }

    private static RaftMessage createCandidacy(Member sender, int term, Candidacy candidacy) {
        LogPosition position = candidacy.position();
        return candidacy.isPreVote()
                ? FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(position.term())
                        .setLastLogIndex(position.index())
                        .build()
                : FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(position.term())
                        .setLastLogIndex(position.index())
                        .setSticky(candidacy.isSticky())
                        .build();
    }

    private static RaftMessage createBallot(Member sender, int term, Ballot ballot) {
        return ballot.isPreVote()
                ? FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(ballot.isGranted())
                        .build()
                : FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(ballot.isGranted())
                        .build();
    }

    private SnapshotChunk createChunk(LogPosition position, int chunkIndex, int chunkCount, SnapshotPage page) {
        return FACTORY.createSnapshotChunkBuilder()
                .setIndex(position.index())
                .setTerm(position.term())
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .setOperation(page)
                .setGroupMembersView(membersView)
                .build();
    }
}
