package dev.lockstep.testing;

import com.google.common.base.Throwables;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link KnownBug}. It covers only the test method, so a failed set-up or tear-down still fails the test. */
final class KnownBugExtension implements InvocationInterceptor {
    @Override
    @SuppressWarnings("NullAway") // The type argument is JUnit's nullable Void.
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(method.getExecutable().getAnnotation(KnownBug.class), invocation);
    }

    /** Each invocation of a parameterized test must fail. */
    @Override
    @SuppressWarnings("NullAway") // The type argument is JUnit's nullable Void.
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void expectFailure(KnownBug bug, Invocation<?> invocation) throws Throwable {
        Pattern pattern = Pattern.compile(bug.failure(), Pattern.DOTALL);
        try {
            invocation.proceed();
        } catch (Throwable failure) {
            boolean isExpected = Throwables.getCausalChain(failure).stream()
                    .anyMatch(cause -> pattern.matcher(cause.toString()).find());
            throw isExpected ? new TestAbortedException("known bug " + bug.id(), failure) : failure;
        }
        throw new AssertionError("the test of known bug %s passed; remove its @KnownBug".formatted(bug.id()));
    }
}
