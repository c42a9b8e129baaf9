package dev.escrow.documents;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A folder of sources and documents, and the references among them that lead nowhere. */
final class Tree {
  /** Folders that hold what a build, a tool or the demo has made. */
  private static final Pattern MADE = Pattern.compile("\\..*|target|node_modules|__pycache__");

  /** A path from the root, as a comment or a message gives it. */
  private static final Pattern CITATION =
      Pattern.compile("\\b(docs|journal|testing)/[\\w/-]+\\.md(#[\\w-]+)?");

  private final Path root;
  private final Map<Path, Page> pages = new HashMap<>();

  Tree(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  String read(String file) {
    try {
      return new String(Files.readAllBytes(root.resolve(file)), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Page page(String file) {
    return pages.computeIfAbsent(root.resolve(file).normalize(), _ -> Page.parse(read(file)));
  }

  /** The files beneath a folder, by their paths from the root. */
  List<String> files(String folder) {
    List<String> files = new ArrayList<>();
    try (Stream<Path> children = Files.list(root.resolve(folder))) {
      for (Path child : children.sorted().toList()) {
        String path = root.relativize(child).toString();
        if (Files.isRegularFile(child)) {
          files.add(path);
        } else if (Files.isDirectory(child)
            && !MADE.matcher(child.getFileName().toString()).matches()) {
          files.addAll(files(path));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return files;
  }

  /** Links to other sites are not followed. */
  List<String> brokenLinks() {
    List<String> broken = new ArrayList<>();
    for (String file : files("").stream().filter(name -> name.endsWith(".md")).toList()) {
      for (String link : page(file).links()) {
        String target = link.startsWith("#") ? file + link : sibling(file, link);
        if (!link.matches("[a-z]+:.*") && !exists(target)) {
          broken.add(file + ": " + link);
        }
      }
    }
    return broken;
  }

  /** Patches are left out, since they quote the code of their time. */
  List<String> brokenCitations() {
    return files("").stream()
        .filter(file -> !file.matches(".*\\.(md|patch|png)"))
        .flatMap(
            file ->
                CITATION
                    .matcher(read(file))
                    .results()
                    .map(MatchResult::group)
                    .filter(target -> !exists(target))
                    .map(target -> file + ": " + target))
        .toList();
  }

  boolean exists(String target) {
    String[] fileAndAnchor = target.split("#", 2);
    String file = fileAndAnchor[0];
    return Files.exists(root.resolve(file))
        && (fileAndAnchor.length == 1 || page(file).anchors().contains(fileAndAnchor[1]));
  }

  private static String sibling(String file, String link) {
    return file.substring(0, file.lastIndexOf('/') + 1) + link;
  }
}
