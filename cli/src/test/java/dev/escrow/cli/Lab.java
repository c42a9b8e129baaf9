package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.escrow.local.Folders;
import dev.escrow.local.MachineMemory;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Real nodes named lab-0, lab-1 and so on. Each has a folder with its own cluster file. */
final class Lab implements AutoCloseable {
  /** Whether nodes that start may found their site. */
  boolean founding = true;

  /** The names that files will list as returned. */
  final List<String> returned = new ArrayList<>();

  private final Path folder;
  private final List<ClusterFile.Member> nodes = new ArrayList<>();
  private final Map<Integer, Process> processes = new HashMap<>();

  Lab(Path folder, int machines) throws IOException {
    this.folder = folder;
    Iterator<Address> free =
        FreePorts.take(3 * machines).stream().map(Address::loopback).iterator();
    while (free.hasNext()) {
      nodes.add(
          new ClusterFile.Member("lab-" + nodes.size(), free.next(), free.next(), free.next()));
    }
  }

  Path file(int node) {
    return home(node).resolve("cluster.json");
  }

  String log(int node) throws IOException {
    return Files.readString(logFile(node));
  }

  Http http(int node) {
    return new Http(URI.create("http://" + nodes.get(node).http()), "");
  }

  /** Gives these nodes a cluster file that lists the first so many. */
  void list(int size, int... receivers) throws IOException {
    listRetiring(size, List.of(), receivers);
  }

  void listRetiring(int size, List<Integer> retired, int... receivers) throws IOException {
    List<String> names = retired.stream().map(node -> nodes.get(node).name()).toList();
    var site =
        new ClusterFile.Site(
            "lab", nodes.subList(0, size), names.isEmpty() ? null : names, returned);
    for (int node : receivers) {
      Files.createDirectories(home(node));
      Division.of(new ClusterFile("for life", null, null, null, List.of(site))).write(file(node));
    }
  }

  void start(int... numbers) throws IOException {
    for (int node : numbers) {
      ProcessBuilder command =
          Run.escrowCommand(
              "node",
              "--found=" + founding,
              "--config=" + file(node),
              "--name=" + nodes.get(node).name(),
              "--data=" + home(node).resolve("data"),
              "--runtime=" + runtime(node));
      command
          .environment()
          .put("ESCROW_JAVA_OPTS", "-Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1");
      command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logFile(node).toFile()));
      processes.put(node, command.start());
    }
  }

  void kill(int... numbers) {
    for (int node : numbers) {
      Objects.requireNonNull(processes.remove(node)).destroyForcibly().onExit().join();
    }
  }

  /** Empties the memory of stopped nodes' machines. */
  void reboot(int... numbers) throws IOException {
    for (int node : numbers) {
      Folders.delete(runtime(node));
    }
  }

  /** Copies the data and cluster files of stopped nodes. */
  void takeImages(int... numbers) throws IOException {
    for (int node : numbers) {
      copy(home(node), image(node));
    }
  }

  /** Adds their machines' memory to those images. */
  void copyMemory(int... numbers) throws IOException {
    for (int node : numbers) {
      copy(runtime(node), folder.resolve("memory-" + node));
    }
  }

  void restoreImagesWithMemory(int... numbers) throws IOException {
    restoreImages(numbers);
    for (int node : numbers) {
      copy(folder.resolve("memory-" + node), runtime(node));
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  void restoreImages(int... numbers) throws IOException {
    reboot(numbers);
    for (int node : numbers) {
      Files.move(home(node), folder.resolve("replaced-" + node));
      Files.move(image(node), home(node));
    }
  }

  /** An empty one while the node does not listen. */
  JsonNode status(int node) throws IOException, InterruptedException {
    try {
      return http(node).get("/v1/status").json();
    } catch (ConnectException notYet) {
      return MissingNode.getInstance();
    }
  }

  /** The time that an operator must confirm, in order to start these nodes. */
  Instant newestEntry(int... numbers) throws IOException, InterruptedException {
    List<Instant> times = new ArrayList<>();
    for (int node : numbers) {
      times.add(Instant.parse(status(node).path("newest_entry").asText()));
    }
    return Collections.max(times);
  }

  void awaitReady(int... numbers) throws Exception {
    for (int node : numbers) {
      SharedDemo.await("lab-" + node + " is ready", () -> status(node).path("ready").asBoolean());
    }
  }

  void awaitMembers(int node, List<Integer> members) throws Exception {
    SharedDemo.await("the members are " + members, () -> members(node).equals(members));
  }

  List<Integer> members(int node) throws IOException, InterruptedException {
    return status(node).path("members").valueStream().map(JsonNode::asInt).toList();
  }

  void awaitAlarm(int node, String words) throws Exception {
    SharedDemo.await(
        "lab-" + node + " says " + words,
        () -> status(node).path("alarms").toString().contains(words));
  }

  private Path home(int node) {
    return folder.resolve("lab-" + node);
  }

  private Path runtime(int node) {
    return MachineMemory.of(home(node));
  }

  private Path image(int node) {
    return folder.resolve("image-" + node);
  }

  private Path logFile(int node) {
    return folder.resolve("lab-" + node + ".log");
  }

  @Override
  public void close() {
    processes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }
}
