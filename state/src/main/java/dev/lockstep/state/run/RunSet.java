package dev.lockstep.state.run;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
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
     * @param inputDigest the sum of the inputs' digests when it began
     */
    public record Merge(List<Run> inputs, Run output, long position, boolean isMajor, long inputDigest) {
        static Merge ofInputs(List<Run> inputs, boolean isMajor) {
            long digest = inputs.stream().anyMatch(run -> run.digest() == Run.UNKNOWN_DIGEST)
                    ? Run.UNKNOWN_DIGEST
                    : inputs.stream().mapToLong(Run::digest).sum();
            return new Merge(inputs, Run.EMPTY, 0, isMajor, digest);
        }

        private void writeTo(ByteWriter writer) {
            output.writeTo(writer.writeList(inputs, Run::writeTo));
            writer.writeVarint(position).writeBoolean(isMajor).writeLong(inputDigest);
        }

        private static Merge readFrom(ByteReader reader) {
            return new Merge(
                    reader.readList(Run::readFrom),
                    Run.readFrom(reader),
                    reader.readVarint(),
                    reader.readBoolean(),
                    reader.readLong());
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

    /** Returns all stored parts that the runs refer to. */
    public List<Part> listParts() {
        return listRuns().stream().flatMap(Run::streamParts).toList();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeList(idleRuns, Run::writeTo).writeList(merges, Merge::writeTo);
    }

    public static RunSet readFrom(ByteReader reader) {
        return new RunSet(reader.readList(Run::readFrom), reader.readList(Merge::readFrom));
    }
}
