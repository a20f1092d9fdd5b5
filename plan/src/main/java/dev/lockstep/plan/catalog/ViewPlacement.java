package dev.lockstep.plan.catalog;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Pools;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pools of a materialized view. A move takes two catalog versions: the first sets {@code targetPool}, which backfills the
 * view while {@code pool} serves it, and the second hands it over.
 *
 * @param pool the pool that serves the view
 * @param arrivalVersion the catalog version from which {@code pool} has computed the view, or 0 if it has since the view's creation
 * @param targetVersion the same for {@code targetPool}
 * @param moves the latest completed moves, oldest first
 */
public record ViewPlacement(
        String pool, long arrivalVersion, @Nullable String targetPool, long targetVersion, List<Move> moves) {
    public static final ViewPlacement DEFAULT = of(Pools.DEFAULT);

    private static final int MAX_MOVE_COUNT = 16;

    /** A handover at the timestamp of {@code version}. The source pool is null if it, and all earlier moves, are forgotten. */
    public record Move(@Nullable String sourcePool, long version) {}

    public static ViewPlacement of(String pool) {
        return new ViewPlacement(pool, 0, null, 0, List.of());
    }

    /** Returns the pools that compute the view. */
    public List<String> listPools() {
        return targetPool == null ? List.of(pool) : List.of(pool, targetPool);
    }

    /** Starts a move to {@code destination} at {@code version}. Naming the current pool cancels any move. */
    public ViewPlacement startMove(String destination, long version) {

        return destination.equals(pool)
                ? cancelMove()
                : new ViewPlacement(pool, arrivalVersion, destination, version, moves);
    }

    public ViewPlacement cancelMove() {
        return new ViewPlacement(pool, arrivalVersion, null, 0, moves);
    }

    public ViewPlacement finishMove(long version) {
        List<Move> newMoves = new ArrayList<>(moves);
        newMoves.add(new Move(pool, version));
        if (newMoves.size() > MAX_MOVE_COUNT) {
            newMoves.removeFirst();
            newMoves.set(0, new Move(null, newMoves.getFirst().version));
        }
        return new ViewPlacement(requireNonNull(targetPool), targetVersion, null, 0, List.copyOf(newMoves));
    }

    void writeTo(ByteWriter writer) {
        writer.writeString(pool)
                .writeVarint(arrivalVersion)
                .writeNullable(targetPool, (name, _) -> writer.writeString(name))
                .writeVarint(targetVersion)
                .writeList(
                        moves,
                        (move, _) -> writer.writeNullable(move.sourcePool, (name, _) -> writer.writeString(name))
                                .writeVarint(move.version));
    }

    static ViewPlacement readFrom(ByteReader reader) {
        return new ViewPlacement(
                reader.readString(),
                reader.readVarint(),
                reader.readNullable(ByteReader::readString),
                reader.readVarint(),
                reader.readList(_ -> new Move(reader.readNullable(ByteReader::readString), reader.readVarint())));
    }
}
