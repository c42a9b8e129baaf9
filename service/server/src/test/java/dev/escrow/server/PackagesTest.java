package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the service's packages in one order, in which each uses only those after it. */
class PackagesTest {
  private static final String ROOT = "dev.escrow.";

  private static final List<String> ORDER =
      Stream.of(
              module("server", "grpc http ingress migrate peer security machine config"),
              module(
                  "node",
                  "parts exchange feed front leader lookup status wan dedup detector wire request pace config"),
              module("store", "dedup ids lsm spool file"),
              List.of("raft.shared", "raft.vault"),
              module("raft", "replication election consensus recovery snapshot wal wire model"),
              module(
                  "ledger",
                  "placement billing read membership purchase hold holder ids steward context channel dedup"
                      + " feed state model"),
              List.of("host", "base"))
          .flatMap(List::stream)
          .toList();

  /** The references that still point the wrong way. Remove these; never add one. */
  private static final Set<String> BACKWARD =
      Set.of(
          "BarrierWaits > Barriers",
          "Checkpoints > RaftLog",
          "Headroom > Losses",
          "IndexFolder > RecordRun",
          "Packet > Pipe",
          "Purchases > Losses",
          "Vouching > Leadership");

  private static final JavaClasses SERVICE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(
              location -> !location.contains("/proto/") && !location.contains("/api/"))
          .withImportOption(location -> !location.contains("/dev/escrow/bugs/")) // For tests only.
          .importPackages("dev.escrow");

  @Test
  void eachPackageUsesOnlyThoseAfterIt() {
    assertThat(
            SERVICE.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(PackagesTest::isBackward)
                .map(it -> nameOf(it.getOriginClass()) + " > " + nameOf(it.getTargetClass()))
                .distinct())
        .containsExactlyInAnyOrderElementsOf(BACKWARD);
  }

  @Test
  void noCycleOfTheLedgerHasMoreThanTenFiles() {
    Map<String, Set<String>> uses = new HashMap<>();
    for (JavaClass type : SERVICE) {
      if (packageOf(type).startsWith("ledger")) {
        Set<String> used = uses.computeIfAbsent(fileOf(type), _ -> new HashSet<>());
        type.getDirectDependenciesFromSelf().forEach(it -> used.add(fileOf(it.getTargetClass())));
      }
    }
    Map<String, Set<String>> reached = new HashMap<>();
    uses.keySet().forEach(file -> reached.put(file, reachedFrom(file, uses)));

    assertThat(reached).hasSizeGreaterThan(100);
    reached.forEach(
        (file, others) ->
            assertThat(
                    others.stream()
                        .filter(other -> reached.getOrDefault(other, Set.of()).contains(file)))
                .hasSizeLessThanOrEqualTo(10));
  }

  private static Set<String> reachedFrom(String file, Map<String, Set<String>> uses) {
    Set<String> reached = new HashSet<>();
    Deque<String> next = new ArrayDeque<>(List.of(file));
    while (!next.isEmpty()) {
      String each = next.pop();
      if (uses.containsKey(each) && reached.add(each)) {
        next.addAll(uses.get(each));
      }
    }
    return reached;
  }

  private static String fileOf(JavaClass type) {
    return type.getBaseComponentType().getName().replaceAll("\\$.*", "");
  }

  @Test
  void eachPackageHasAPlaceInTheOrder() {
    assertThat(SERVICE.stream().map(PackagesTest::packageOf).distinct())
        .containsExactlyInAnyOrderElementsOf(ORDER);
  }

  @Test
  void eachPackageStatesItsInvariant() {
    for (String name : ORDER) {
      Path sources = Path.of("..", name.split("\\.", -1)[0], "src/main/java/dev/escrow");
      assertThat(sources.resolve(name.replace('.', '/')).resolve("package-info.java"))
          .content()
          .contains("Invariant");
    }
  }

  private static List<String> module(String name, String packages) {
    return Stream.concat(Stream.of(name), Stream.of(packages.split(" ")).map(it -> name + "." + it))
        .toList();
  }

  private static boolean isBackward(Dependency dependency) {
    int target = ORDER.indexOf(packageOf(dependency.getTargetClass()));
    return target >= 0 && target < ORDER.indexOf(packageOf(dependency.getOriginClass()));
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().replace(ROOT, "");
  }

  /** A nested class counts as the one that holds it. */
  private static String nameOf(JavaClass type) {
    return type.getBaseComponentType().getName().replaceAll(".*\\.|\\$.*", "");
  }
}
