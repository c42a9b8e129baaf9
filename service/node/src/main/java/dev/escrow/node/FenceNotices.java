package dev.escrow.node;

import dev.escrow.host.Disk;
import dev.escrow.host.NodeId;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that have told this one that its site is fenced, until the site's log has their word.
 * The first contact usually comes before the site has a leader, and there may be no second. Each
 * notice is an empty file, so that it outlasts a restart.
 */
final class FenceNotices {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceNotices.class);
  private static final String PREFIX = "fenced-by-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,2})-(\\d{1,2})");

  private final Disk disk;
  private final List<NodeId> senders = new ArrayList<>();

  FenceNotices(Disk disk) {
    this.disk = disk;
    for (String path : disk.list(PREFIX)) {
      Matcher name = NAME.matcher(path);
      if (name.matches()) {
        senders.add(new NodeId(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))));
      }
    }
  }

  List<NodeId> senders() {
    return List.copyOf(senders);
  }

  void add(NodeId sender) {
    if (senders.contains(sender)) {
      return;
    }
    senders.add(sender);
    try {
      disk.open(pathOf(sender)).close();
      disk.syncNames(() -> {});
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot save the notice of this site's fence: {}", e.getMessage());
    }
  }

  void forget(Predicate<NodeId> settled) {
    for (NodeId sender : senders()) {
      if (settled.test(sender)) {
        senders.remove(sender);
        disk.delete(pathOf(sender));
        disk.syncNames(() -> {});
      }
    }
  }

  private static String pathOf(NodeId sender) {
    return PREFIX + sender.site() + "-" + sender.number();
  }
}
