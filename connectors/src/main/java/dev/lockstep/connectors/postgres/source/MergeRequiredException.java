package dev.lockstep.connectors.postgres.source;

/** Transactions must be sent although they should have been merged with later ones, so the stream is read again. */
final class MergeRequiredException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
