package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs of a delta table, whose sum is its content at a checkpoint. A merge may span many checkpoints.
 *
 * @param idleRuns the runs that take part in no merge
 */
public record RunSet(List<Run> idleRuns, List<Merge> merges) {
    public static final RunSet EMPTY = new RunSet(List.of(), List.of());

    /**
     * A merge that has moved the rows below {@code position} from its inputs to its output.
     *
     * @param isMajor whether it began with all idle runs, so that a further merge would cancel none of its retractions
     */
    public record Merge(List<Run> inputs, Run output, long position, boolean isMajor) {
        private void writeTo(ByteWriter writer) {
            output.writeTo(writer.writeList(inputs, Run::writeTo));
            writer.writeVarint(position).writeBoolean(isMajor);
        }

        private static Merge readFrom(ByteReader reader) {
            return new Merge(
                    reader.readList(Run::readFrom), Run.readFrom(reader), reader.readVarint(), reader.readBoolean());
        }
    }

    /** Returns all runs that have rows. */
    public List<Run> listRuns() {
        List<Run> runs = new ArrayList<>(idleRuns);
        for (Merge merge : merges) {
            runs.addAll(merge.inputs);
            runs.add(merge.output);
        }
        runs.removeIf(run -> run.parts().isEmpty());
        return runs;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(idleRuns, Run::writeTo).writeList(merges, Merge::writeTo);
    }

    public static RunSet readFrom(ByteReader reader) {
        return new RunSet(reader.readList(Run::readFrom), reader.readList(Merge::readFrom));
    }
}
