package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  private final Path project;
  private final Path secrets;

  InitCommandTest(@TempDir Path project) {
    this.project = project;
    secrets = project.resolve("staging");
  }

  @Test
  void aTokenFileHoldsTheTokenAndNothingElse() throws Exception {
    init(secrets);

    assertThat(Files.readString(secrets.resolve("tokens/redeem"))).matches("[\\w.-]+");
  }

  @Test
  void theReportOfStewardsChoosesTheCentralSitesAndShowsEverySitesDistances() throws Exception {
    assertThat(
            run(
                "--trial",
                "--site=iad=10.0.0.1",
                "--site=gru=10.1.0.1",
                "--site=sin=10.2.0.1",
                "--wan=../workloads/wan-12.json"))
        .isZero();

    String report = StewardsReport.of(ClusterFile.read(secrets.resolve("cluster.json")));

    assertThat(report)
        .startsWith("The stewards are iad.")
        .containsPattern("iad .* ms   chosen")
        .containsPattern("gru .* ms\\R");
  }

  @Test
  void theBusiestSitesAreSparedWhileFiveOthersAreCentral() throws Exception {
    String demand = "iad=20,ord=8,sjc=12,gru=4,dub=9,fra=15,jnb=2,dxb=2,pnq=6,sin=9,nrt=8,syd=5";
    List<String> words = new ArrayList<>(List.of("--trial", "--wan=../workloads/wan-12.json"));
    Stream.of(demand.split(","))
        .forEach(each -> words.add("--site=" + each.substring(0, 4) + "10.0.0.1"));
    words.add("--demand=" + demand);

    assertThat(run(words.toArray(String[]::new))).isZero();

    assertThat(ClusterFile.read(secrets.resolve("cluster.json")).stewards())
        .containsExactly("ord", "sjc", "dub", "fra", "dxb");
  }

  @Test
  void aBusySiteStaysAStewardAmongFewOthers() throws Exception {
    assertThat(run("--trial", "--site=a=10.0.0.1", "--site=b=10.1.0.1", "--demand=a=90,b=1"))
        .isZero();

    assertThat(ClusterFile.read(secrets.resolve("cluster.json")).stewards())
        .containsExactly("a", "b");
  }

  @Test
  void aDemandThatMisnamesASiteIsRefusedBeforeAnythingIsWritten() {
    assertThat(run("--trial", "--site=a=10.0.0.1", "--site=b=10.1.0.1", "--demand=a=9,c=1"))
        .isEqualTo(2);

    assertThat(secrets.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void gitIgnoresTheSecretsWhateverTheirFoldersName() throws Exception {
    init(secrets);

    assertThat(Files.readAllLines(secrets.resolve(".gitignore")))
        .containsExactly(
            "/cluster.json", "/token-keys.json", "/token-signer.key", "/tls/", "/tokens/");
  }

  /** Machines that have replaced them under their names would be shut out too. */
  @Test
  void nodesThatTheirSiteCannotSpareAreNotDismissedTogether() throws Exception {
    assertThat(run("--site=iad=10.0.0.1,10.0.0.2,10.0.0.3", "--site=fra=10.1.0.1,10.1.0.2"))
        .isZero();
    String listed = Files.readString(secrets.resolve("tls/nodes.pem"));

    assertThat(run("--dismiss=iad-0", "--dismiss=iad-1")).isEqualTo(Exit.BAD_INPUT);
    assertThat(secrets.resolve("tls/nodes.pem")).hasContent(listed);
    assertThat(run("--dismiss=iad-0", "--dismiss=fra-0")).isZero();
    assertThat(run("--dismiss=iad")).isZero();
  }

  @Test
  void whatGitIgnoredBeforeIsKeptAndNothingIsAddedTwice() throws Exception {
    Files.writeString(project.resolve(".gitignore"), "target/");

    init(project);
    assertThat(Main.lineOf(Main.COMMANDS).execute("init", project.toString())).isZero();

    assertThat(Files.readAllLines(project.resolve(".gitignore")))
        .containsExactly(
            "target/",
            "/cluster.json",
            "/token-keys.json",
            "/token-signer.key",
            "/tls/",
            "/tokens/");
  }

  private int run(String... options) {
    var words = Stream.concat(Stream.of("init", secrets.toString()), Stream.of(options));
    return Main.lineOf(Main.COMMANDS).execute(words.toArray(String[]::new));
  }

  private static void init(Path folder) {
    assertThat(
            Main.lineOf(Main.COMMANDS)
                .execute("init", folder.toString(), "--trial", "--site=iad=127.0.0.1"))
        .isZero();
  }
}
