package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.history.Position;
import java.util.List;
import java.util.Optional;

/** The acknowledgments of the first lines of a request, and the error of the next line if there was one. */
public record SubmitReply(List<Position> positions, Optional<RequestException> error) {
    public String getErrorCode() {
        return error.map(RequestException::getCode).orElse("");
    }

    /** Returns whether a retry may get another reply. */
    public boolean isRetryable() {
        return error.isPresent() && !RequestException.isPermanent(error.get());
    }
}
