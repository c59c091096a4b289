package com.rubicell.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the direction of module dependencies, and that the pure modules are deterministic. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("com.rubicell");

  /** A module may use only the modules before it. */
  private static final List<String> MODULE_ORDER =
      List.of(
          "numeric",
          "protocol",
          "journal",
          "model",
          "consensus",
          "attestation",
          "settlement",
          "metering",
          "dispatch",
          "verifier",
          "security",
          "configuration",
          "transport",
          "mqtt",
          "settler",
          "client",
          "audit",
          "openadr",
          "gateway",
          "api",
          "node",
          "loadtest",
          "cli");

  private static final List<String> PURE_MODULES =
      List.of(
          "protocol",
          "consensus",
          "dispatch",
          "metering",
          "settlement",
          "attestation",
          "gateway.delivery");

  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java.lang.System.(nanoTime|currentTimeMillis|getenv|getProperty|lineSeparator|identityHashCode).*",
              "java.lang.(Thread|Runtime|ProcessBuilder)\\..*",
              "java.lang.Math.random.*",
              "java.time.\\w+.now.*",
              "java.time.(Clock|ZoneId)\\..*",
              "java.util.(Locale|TimeZone).getDefault.*",
              "java.nio.charset.Charset.defaultCharset.*",
              "java.util.UUID.randomUUID.*",
              "java.(util.Random|util.SplittableRandom|security.SecureRandom).<init>\\(\\)",
              "java.util.concurrent.(ThreadLocalRandom|Executors|ForkJoinPool)\\..*",
              "java.lang.String.(to(Lower|Upper)Case\\(\\)|formatted.*|format\\(java.lang.String.*)",
              "java.util..*\\.parallel(Stream)?\\(\\)",
              "java.(net|nio.file|nio.channels|lang.ref)\\..*",
              "java.io.(File|RandomAccessFile).*"));

  @Test
  void modulesDependOnlyOnLowerModules() {
    assertDependencyOrder(MODULE_ORDER);
  }

  @Test
  void dispatchPackagesDependOnlyOnLowerPackages() {
    assertDependencyOrder(
        List.of("dispatch.fleet", "dispatch.schedule", "dispatch.split", "dispatch.query"));
  }

  private static void assertDependencyOrder(List<String> order) {
    for (int i = 0; i < order.size() - 1; i++) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(order.subList(i, i + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(order.subList(i + 1, order.size())))
          .check(CLASSES);
    }
  }

  @Test
  void everyMessageHasItsOwnId() {
    Map<Short, String> namesById = new HashMap<>();
    for (JavaClass type : CLASSES) {
      if (type.isRecord() && type.isAssignableTo(Message.class)) {
        assertTrue(type.isAnnotatedWith(MessageId.class), type.getName() + " has no @MessageId");
        short id = type.getAnnotationOfType(MessageId.class).value();
        assertNull(namesById.put(id, type.getName()), type.getName() + " reuses the id " + id);
      }
    }
  }

  @Test
  void verifierNeedsNoServerCode() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(List.of("verifier", "settlement", "attestation")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "com.rubicell.consensus..",
            "com.rubicell.dispatch..",
            "com.rubicell.metering..",
            "io.netty..",
            "java.net..")
        .check(CLASSES);
  }

  @Test
  void pureModulesUseNoClockThreadFileOrPlatformDefault() {
    assertEquals(
        List.of(),
        streamClasses(PURE_MODULES)
            .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
            .filter(
                access -> NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches())
            .map(access -> access.getDescription())
            .sorted()
            .toList());
  }

  @Test
  void pureModulesDeclareAndCallNoFloatingPoint() {
    assertEquals(
        List.of(),
        streamClasses(PURE_MODULES)
            .filter(
                type ->
                    Stream.concat(
                            type.getMembers().stream()
                                .flatMap(member -> member.getAllInvolvedRawTypes().stream()),
                            type.getMethodCallsFromSelf().stream()
                                .map(call -> call.getTarget().getRawReturnType()))
                        .anyMatch(
                            used ->
                                used.getName().matches("float|double|java.lang.(Float|Double)")))
            .map(JavaClass::getName)
            .sorted()
            .toList());
  }

  private static Stream<JavaClass> streamClasses(List<String> modules) {
    return CLASSES.that(JavaClass.Predicates.resideInAnyPackage(toPackages(modules))).stream();
  }

  private static String[] toPackages(List<String> modules) {
    return modules.stream().map(module -> "com.rubicell." + module + "..").toArray(String[]::new);
  }
}
