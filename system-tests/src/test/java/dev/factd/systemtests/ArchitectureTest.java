package dev.factd.systemtests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.factd");

  /** Calls that read a clock or an unseeded generator, or that run code on another thread. */
  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
              "java\\.time\\..*\\.now\\(.*",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
              "java\\.util\\..*\\.(parallel|parallelStream|parallelSort)\\(.*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Timeout|delayedExecutor)\\(.*",
              "java\\.util\\.concurrent\\.Completable.*Async\\((?!.*Executor).*"));

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "protocol,  protocol",
    "client,    client protocol",
    "worker,    worker client protocol",
    "consensus, consensus",
    "transport, transport",
    "raft,      raft consensus transport",
    "core,      core consensus protocol",
    "server,    server core raft consensus transport client protocol",
    "checker,   checker",
    "launcher,  launcher client protocol",
    "bench,     bench launcher checker worker client protocol",
    "sink,      sink client protocol",
    "source,    source client protocol",
    "cli,       cli source sink bench server raft.storage launcher worker client protocol"
  })
  void moduleDependsOnlyOnItsAllowedModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(toPackagePatterns(module))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.factd..")
                .and(DescribedPredicate.not(resideInAnyPackage(toPackagePatterns(allowedModules)))))
        .check(CLASSES);
  }

  @Test
  void benchmarkPackagesHaveNoCycle() {
    SlicesRuleDefinition.slices()
        .matching("dev.factd.bench.(*)..")
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }

  /** The gateway and the relay are clients of the other nodes. */
  @Test
  void onlyTheHttpGatewayAndTheRelayOfTheServerUseTheClientSdk() {
    noClasses()
        .that()
        .resideInAPackage("dev.factd.server..")
        .and()
        .resideOutsideOfPackage("dev.factd.server.http..")
        .and()
        .doNotHaveSimpleName("RelayChannels")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.factd.client..")
        .check(CLASSES);
  }

  @Test
  void clientPackagesHaveNoCycle() {
    slices()
        .matching("dev.factd.(**)")
        .that(
            DescribedPredicate.describe(
                "are in the client", slice -> slice.getNamePart(1).startsWith("client")))
        .should()
        .beFreeOfCycles()
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoFilesOrSockets() {
    selectStateMachines()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.nio.file..",
                    "java.nio.channels..",
                    "java.net..",
                    "io.netty..",
                    "io.grpc..",
                    "org.rocksdb..")
                .or(nameMatching("java\\.io\\.(File.*|RandomAccessFile)")))
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoThreadsClocksOrUnseededRandomness() {
    selectStateMachines()
        .dependOnClassesThat(
            nameMatching(
                String.join(
                    "|",
                    "java\\.lang\\.Thread",
                    "java\\.util\\.Timer",
                    "java\\.util\\.concurrent\\.(Executors|.*PoolExecutor|ForkJoinPool|ThreadLocalRandom)",
                    "java\\.util\\.concurrent\\.locks\\.LockSupport",
                    "java\\.time\\.(Clock|InstantSource)",
                    "java\\.security\\.SecureRandom")))
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target is nondeterministic",
                (JavaAccess<?> access) ->
                    NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  private static ClassesShould selectStateMachines() {
    return noClasses().that().resideInAnyPackage(toPackagePatterns("core consensus")).should();
  }

  private static String[] toPackagePatterns(String modules) {
    return Arrays.stream(modules.split(" "))
        .map(module -> "dev.factd." + module + "..")
        .toArray(String[]::new);
  }

  @Test
  void corePackagesAreAcyclic() {
    slices().matching("dev.factd.core.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** A nested class belongs to the class around it. */
  @Test
  void repairEngineClassesAreAcyclic() {
    SliceAssignment topLevelClasses =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().equals("dev.factd.core.repair")
                ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the classes of the repair engine";
          }
        };
    slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(CLASSES);
  }
}
