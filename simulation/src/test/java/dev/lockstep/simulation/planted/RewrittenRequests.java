package dev.lockstep.simulation.planted;

import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.RecordCodec;
import dev.lockstep.transport.rpc.RpcType;
import java.util.List;
import java.util.function.UnaryOperator;

/** Disables one of the sequencers' checks of producers by rewriting the requests of one type. */
final class RewrittenRequests<T> extends InterceptingEnvironment {
    private final RpcType<T, ?> type;
    private final UnaryOperator<T> rewriter;

    private RewrittenRequests(Environment environment, RpcType<T, ?> type, UnaryOperator<T> rewriter) {
        super(environment);
        this.type = type;
        this.rewriter = rewriter;
    }

    /** Lets an entry follow that of another stream. */
    static Environment unchainEntries(Environment environment) {
        return new RewrittenRequests<>(
                environment,
                SequencerProtocol.SUBMIT,
                submission -> new Submission(
                        submission.sessionId(),
                        submission.number(),
                        submission.firstPendingNumber(),
                        submission.catalogVersion(),
                        submission.entries().stream()
                                .map(entry -> entry.withStream(entry.epochId(), entry.streamId(), false))
                                .toList()));
    }

    /** Lets an epoch apply transactions before it has matched their predecessors. */
    static Environment ignoreFirstSequence(Environment environment) {
        return new RewrittenRequests<>(
                environment,
                SequencerProtocol.OPEN_PRODUCER_EPOCH,
                opening -> new Command.OpenProducerEpoch(
                        opening.producer(), opening.epochId(), opening.expectedEpochId(), null));
    }

    /** Keeps an epoch open after a final refusal. */
    static Environment ignoreEpochEnd(Environment environment) {
        return new RewrittenRequests<>(
                environment,
                SequencerProtocol.END_PRODUCER_EPOCH,
                end -> new Command.EndProducerEpoch(
                        end.producer(), -end.epochId(), end.end(), end.requiresUnapplied()));
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        RecordCodec<T> codec = type.requestCodec();
        return List.of(
                message.typeId() == type.id()
                        ? message.withBody(codec.encode(rewriter.apply(codec.decode(message.body()))))
                        : message);
    }
}
