package dev.lockstep.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug of the README's known issues. The test is reported as skipped if it fails as {@link #failure}
 * describes. It fails if it passes, or if it fails in any other way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugExtension.class)
public @interface KnownBug {
    String id();

    /** A regular expression that occurs in the class name and message of the failure, or of one of its causes. */
    String failure();
}
