package dev.escrow.archive;

import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A running archiver: its {@link Archive}, the {@link Task}s that fill that, and its HTTP port. */
public final class Archiver implements AutoCloseable {
  /** The sites to copy. It is asked every second, so the archiver follows new sites and nodes. */
  public interface Directory {
    /** The gRPC addresses of each site. */
    Map<String, List<String>> sites();

    /** Whether sites that are not listed, or not yet, are to keep their events for the archiver. */
    default boolean wantsEverySite() {
      return true;
    }

    /** The archiver closes the client. */
    EscrowClient connect(String site, List<String> addresses) throws IOException;
  }

  /**
   * @param tls for the HTTP port, or null for none
   * @param expire whether to withdraw what is left of expired purchases
   * @param webhook where to post alerts, if anywhere
   * @param sameCluster the operator's word that this is the archive's cluster, for want of a proof
   * @param keptDays for how many whole days it keeps events, or null for ever
   */
  public record Settings(
      Path folder,
      Address listen,
      @Nullable SSLContext tls,
      TokenCheck tokens,
      boolean expire,
      @Nullable URI webhook,
      boolean sameCluster,
      @Nullable Integer keptDays) {
    public Settings {
      if (keptDays != null && keptDays < Pruner.LEAST_DAYS) {
        throw new IllegalArgumentException(
            "events must be kept for at least " + Pruner.LEAST_DAYS + " days");
      }
    }
  }

  private final Sources sources;
  private final Archive archive;
  private final PageWriter writer;
  private final ArchiveListener listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean isCopying;

  /** It serves what it has at once, and copies once the sites prove to be the archive's own. */
  public Archiver(Directory directory, Settings settings) throws IOException {
    Duck.spillInto(settings.folder.resolve(Folder.DRAFTS));
    archive = new Archive(settings.folder);
    writer = new PageWriter(archive);
    if (ArchiverName.isInACopy(settings.folder)) {
      Acknowledger.skipAlertsNumbers(archive);
    }
    var registrant =
        new Acknowledger.Registrant(new ArchiverName(settings.folder), directory.wantsEverySite());
    sources = new Sources(directory, archive, writer, registrant, this::repeat);
    Task webhook =
        settings.webhook == null
            ? null
            : new Webhook(settings.webhook, settings.folder.resolve("webhook-secret"), archive);
    var metrics = new ArchiveMetrics(() -> isCopying, sources.acknowledgers(), settings.expire);
    listener =
        new ArchiveListener(
            settings.listen, settings.tls, new ArchiveRoutes(archive, settings.tokens, metrics));
    if (webhook != null) {
      persist("post alerts", webhook);
    }
    repeat(
        () -> {
          if (!isCopying) {
            var answering =
                new Admission(sources.members(0), archive, settings.sameCluster).await();
            archive.commit();
            register(answering, registrant);
            beginCopying(settings);
          }
          return sources.step();
        });
  }

  private void register(List<? extends Feed> answering, Acknowledger.Registrant registrant) {
    List<String> sites = answering.stream().map(Feed::site).toList();
    List<Source> feeds =
        IntStream.range(0, archive.call(tables -> tables.identity().parts()))
            .boxed()
            .flatMap(part -> sources.members(part).stream())
            .filter(feed -> sites.contains(feed.site()))
            .toList();
    Acknowledger.registerAll(feeds, archive, registrant);
  }

  private void beginCopying(Settings settings) {
    sources.copyAll();
    sources.watchAll();
    start(writer);
    start(new Scrubber(archive));
    persist(Merger.WORK, new Merger(archive, Merger.Shape.USUAL));
    persist("follow expiring purchases", new LotSweeper(archive));
    persist("make adjustments", new Reconciler(sources, archive));
    persist("raise alerts", new Alerter(sources, archive, System::nanoTime));
    if (settings.keptDays != null) {
      persist(
          "delete old events",
          new Pruner(archive, sources::knowsTheOrder, InstantSource.system(), settings.keptDays));
    }
    if (settings.expire) {
      persist(Expirer.WORK, new Expirer(sources, archive));
    }
    isCopying = true;
  }

  public URI uri() {
    return listener.uri();
  }

  /** Completes if the archiver stops by itself, with the reason. */
  public CompletableFuture<Throwable> failure() {
    return failure;
  }

  private void persist(String work, Task task) {
    start(Retrying.always(work, task, archive));
  }

  private void repeat(Task task) {
    start(Retrying.afterAFailedScan("copy a site", task, archive));
  }

  private void start(Task task) {
    threads.execute(
        () -> {
          try {
            while (!failure.isDone() && !threads.isShutdown()) {
              Thread.sleep(task.step());
            }
          } catch (InterruptedException _) {
            // The archiver is being closed.
          } catch (CompletionException e) {
            fail(Objects.requireNonNullElse(e.getCause(), e));
          } catch (RuntimeException | Error e) {
            fail(e);
          }
        });
  }

  /** Closing interrupts the tasks, which fails any write of a file that is under way. */
  private void fail(Throwable cause) {
    if (!threads.isShutdown()) {
      failure.complete(cause);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    sources.close();
    threads.close();
    try (archive) {
      writer.close();
      if (isCopying && !failure.isDone() && !archive.hasFailed()) {
        archive.commitForGood();
      }
    }
  }
}
