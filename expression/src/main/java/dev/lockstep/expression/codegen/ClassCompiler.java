package dev.lockstep.expression.codegen;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.ClassBodyEvaluator;

/** Compiles class bodies with Janino. Equal sources share one class, and so one JIT compilation, across shards. */
public final class ClassCompiler {
    private static final int MAX_CACHED_CLASS_COUNT = 4_096;
    private static final LoadingCache<ClassSource, Class<?>> CLASSES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_CLASS_COUNT)
            .executor(Runnable::run)
            .build(ClassCompiler::compileClass);

    private record ClassSource(Class<?> supertype, String body) {}

    private ClassCompiler() {}

    /**
     * Returns a new instance of a class with the members in {@code body}.
     *
     * @param supertype a public interface, or a public class with an accessible constructor without parameters
     */
    public static <T> T createInstance(Class<T> supertype, String body) {
        try {
            return supertype.cast(CLASSES.get(new ClassSource(supertype, body))
                    .getDeclaredConstructor()
                    .newInstance());
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot instantiate generated subtype of " + supertype, exception);
        }
    }

    private static Class<?> compileClass(ClassSource source) {
        ClassBodyEvaluator compiler = new ClassBodyEvaluator();
        compiler.setParentClassLoader(source.supertype().getClassLoader());
        compiler.setClassName("Generated" + source.supertype().getSimpleName());
        if (source.supertype().isInterface()) {
            compiler.setImplementedInterfaces(new Class<?>[] {source.supertype()});
        } else {
            compiler.setExtendedClass(source.supertype());
        }
        try {
            compiler.cook(source.body());
        } catch (CompileException exception) {
            throw new IllegalArgumentException("cannot compile body:\n" + source.body(), exception);
        }
        return compiler.getClazz();
    }
}
