package dev.escrow.commands;

import dev.escrow.bench.demo.ControlPort;
import dev.escrow.bench.demo.Order;
import dev.escrow.local.DemoFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
    name = "fault",
    description = "Cut links, or kill, pause and restart nodes of the demo.",
    footer = {"", "Example: ./escrow fault cut sin rest"})
final class FaultCommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The demo's folder (default: .demo).")
  Path dir = DemoFile.DEFAULT_FOLDER;

  enum Disk {
    INTACT,
    EMPTY
  }

  static final class Target {
    @Parameters(index = "0", paramLabel = "SITE")
    String site = "";

    @Parameters(index = "1", paramLabel = "N|leader|all", description = "N counts from 0.")
    String node = "";
  }

  @Command(
      description = "Silently drop all traffic between sites.",
      footer = {"", "Example: ./escrow fault cut iad fra,sin --one-way"})
  void cut(
      @Parameters(paramLabel = "A", description = "One site, or several with commas.") String a,
      @Parameters(paramLabel = "B|rest", description = "Likewise, or all the others.") String b,
      @Option(names = "--one-way", description = "Only from A to B.") boolean oneWay)
      throws IOException, InterruptedException {
    give(new Order.Cut(a, b, oneWay));
  }

  @Command(
      description = "End every cut.",
      footer = {"", "Example: ./escrow fault heal"})
  void heal() throws IOException, InterruptedException {
    give(new Order.Heal());
  }

  @Command(
      description = "End nodes at once.",
      footer = {"", "Example: ./escrow fault kill iad leader"})
  void kill(@Mixin Target target) throws IOException, InterruptedException {
    give(new Order.Kill(target.site, target.node));
  }

  @Command(
      description = "Freeze nodes.",
      footer = {"", "Example: ./escrow fault pause fra 1"})
  void pause(@Mixin Target target) throws IOException, InterruptedException {
    give(new Order.Pause(target.site, target.node));
  }

  @Command(
      description = "Wake nodes. 'leader' is the one that was paused as leader.",
      footer = {"", "Example: ./escrow fault resume fra 1"})
  void resume(@Mixin Target target) throws IOException, InterruptedException {
    give(new Order.Resume(target.site, target.node));
  }

  @Command(
      description = "Start nodes afresh. 'leader' is the one killed as leader, if it is down.",
      footer = {"", "Example: ./escrow fault restart iad 2 --disk empty"})
  void restart(
      @Mixin Target target,
      @Option(names = "--disk", paramLabel = "intact|empty", defaultValue = "intact") Disk disk)
      throws IOException, InterruptedException {
    give(new Order.Restart(target.site, target.node, disk == Disk.EMPTY));
  }

  private void give(Order order) throws IOException, InterruptedException {
    System.out.println(ControlPort.send(DemoFile.read(dir), order));
  }
}
