package dev.lockstep.transport.rpc;

import dev.lockstep.transport.Address;
import java.time.Duration;

/** No response arrived in time. The request may or may not have been executed. */
public final class RpcTimeoutException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    RpcTimeoutException(int typeId, Address destination, Duration timeout) {
        super(
                "request typeId=%d to destination=%s had no response within timeoutMillis=%d"
                        .formatted(typeId, destination, timeout.toMillis()),
                null,
                false,
                false);
    }
}
