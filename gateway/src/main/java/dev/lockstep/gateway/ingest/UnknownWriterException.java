package dev.lockstep.gateway.ingest;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/**
 * A conflict on a sequence number that is applied, by a stream that is no longer known. Only the client can tell whether
 * it has sent that number on an earlier connection, which may then have applied it.
 */
public final class UnknownWriterException extends LockstepException {
    private static final long serialVersionUID = 1;

    UnknownWriterException(String producerId, long sequence) {
        super(
                ErrorCode.SEQUENCE_CONFLICT,
                "another instance of producer=%s has applied sequence=%d or a later one since this one was created"
                        .formatted(producerId, sequence));
    }
}
