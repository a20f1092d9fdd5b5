package dev.lockstep.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class ModuleDependencyTest {
    private static final String ROOT_PACKAGE = "dev.lockstep.";

    /** Each module may use the modules that it lists, and whatever those may use. */
    private static final ImmutableMap<String, List<String>> ALLOWED_DEPENDENCIES =
            ImmutableMap.<String, List<String>>builder()
                    .put("core", List.of())
                    .put("expression", List.of("core"))
                    .put("change", List.of("expression"))
                    .put("plan", List.of("expression"))
                    .put("sql", List.of("plan"))
                    .put("optimizer", List.of("plan"))
                    .put("state", List.of("core"))
                    .put("dataflow", List.of("state", "plan", "change"))
                    .put("transport", List.of("core"))
                    .put("log", List.of("transport"))
                    .put("storage", List.of("log"))
                    .put("sequencer", List.of("storage"))
                    .put("worker", List.of("dataflow", "sequencer"))
                    .put("backup", List.of("worker"))
                    .put("query", List.of("sql", "optimizer", "dataflow"))
                    .put("client", List.of("change"))
                    .put("gateway", List.of("query", "worker", "client"))
                    .put("pgwire", List.of("query", "transport"))
                    .put("connectors", List.of("gateway"))
                    .put("server", List.of("gateway", "pgwire", "connectors", "backup"))
                    .put("benchmarks", List.of("query", "client"))
                    .put("verifier", List.of())
                    .put("cli", List.of("server", "benchmarks", "verifier", "testing"))
                    .buildOrThrow();

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.lockstep");

    @Test
    void usesOnlyAllowedModules() {
        Set<String> violations = new TreeSet<>();
        Set<String> seenModules = new TreeSet<>();
        for (JavaClass origin : CLASSES) {
            String module = getModule(origin);
            seenModules.add(module);
            for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
                JavaClass target = dependency.getTargetClass().getBaseComponentType();
                if (target.getName().startsWith(ROOT_PACKAGE) && !isAllowed(module, getModule(target))) {
                    violations.add(origin.getName() + " -> " + target.getName());
                }
            }
        }
        assertThat(seenModules).contains("core", "worker", "gateway");
        assertThat(violations).isEmpty();
    }

    @Test
    void hasNoCyclesBetweenModules() {
        slices().matching(ROOT_PACKAGE + "(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void keepsClocksAndSocketsOutOfDeterministicModules() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "dev.lockstep.dataflow..",
                        "dev.lockstep.log..",
                        "dev.lockstep.sequencer..",
                        "dev.lockstep.worker..")
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "io.netty..")
                .check(CLASSES);
    }

    private static boolean isAllowed(String module, String targetModule) {
        return module.equals(targetModule)
                || ALLOWED_DEPENDENCIES.getOrDefault(module, List.of()).stream()
                        .anyMatch(dependency -> isAllowed(dependency, targetModule));
    }

    private static String getModule(JavaClass type) {
        return type.getName().substring(ROOT_PACKAGE.length()).split("\\.")[0];
    }
}
