package dev.escrow.ledger;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Replicas agree, and the simulator tells the truth, only while the core has no hidden inputs. */
class PurityTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/ledger/proto/")) // It is generated.
          .importPackages("dev.escrow.base", "dev.escrow.ledger");

  @Test
  void theCoreUsesOnlyPlainJava() {
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "dev.escrow.base",
            "dev.escrow.ledger..",
            "",
            "com.google.protobuf",
            "java.lang",
            "java.lang.invoke",
            "java.lang.runtime",
            "java.nio",
            "java.nio.charset",
            "java.util",
            "java.util.function",
            "java.util.stream",
            "java.util.zip",
            "org.jspecify..")
        .check(CORE);
  }

  @Test
  void theCoreHasNoThreadsClocksOrChance() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(lang\\.(Thread|Runtime$|Process)|util\\.(Timer|Date|Calendar|UUID|\\w*Random)).*")
        .orShould()
        .accessTargetWhere(
            com.tngtech.archunit.base.DescribedPredicate.describe(
                "it reads the world",
                access ->
                    access
                        .getTarget()
                        .getFullName()
                        .matches("java\\.lang\\.(System\\.(?!arraycopy)|Math\\.random).*")))
        .check(CORE);
  }
}
