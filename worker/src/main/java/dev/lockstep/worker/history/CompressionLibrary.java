package dev.lockstep.worker.history;

import com.github.luben.zstd.util.Native;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The native code of Zstandard. Loading it writes to the temporary directory, which may be full. */
final class CompressionLibrary {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompressionLibrary.class);
    private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();

    private CompressionLibrary() {}

    /** Returns whether the library is loaded. Only then may its classes be used, because a failed initializer is never repeated. */
    static boolean tryLoadLibrary() {
        try {
            Native.load();
            return true;
        } catch (LinkageError cause) {
            if (!HAS_FAILED.getAndSet(true)) {
                LOGGER.warn(
                        "Writing feed history uncompressed until the library can be unpacked into java.io.tmpdir: {}",
                        cause.toString());
            }
            return false;
        }
    }
}
