package dev.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.InvocationInterceptor.Invocation;
import org.opentest4j.TestAbortedException;

final class KnownBugExtensionTest {
    @Test
    @KnownBug(id = "X1", failure = "total=\\d+")
    void skipsExpectedFailure() {
        throw new IllegalStateException(new AssertionError("total=7"));
    }

    @Test
    void rethrowsOtherFailure() {
        assertThatThrownBy(() -> runAsKnownBug(() -> {
                    throw new IllegalStateException("the server did not start");
                }))
                .isNotInstanceOf(TestAbortedException.class)
                .hasMessage("the server did not start");
    }

    @Test
    void failsPassingTest() {
        assertThatThrownBy(() -> runAsKnownBug(() -> 0)).hasMessageContaining("known bug X1 passed");
    }

    private void runAsKnownBug(Invocation<?> invocation) throws Throwable {
        KnownBugExtension.expectFailure(
                getClass().getDeclaredMethod("skipsExpectedFailure").getAnnotation(KnownBug.class), invocation);
    }
}
