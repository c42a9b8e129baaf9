package dev.escrow.archive;

import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A running archiver: its {@link Archive}, the {@link Task}s that fill that, and its HTTP port. */
public final class Archiver implements AutoCloseable {
  /**
   * A site to copy. The archiver closes its client.
   *
   * @param nodes how many addresses the client has
   */
  public record Site(String name, EscrowClient client, int nodes) {}

  /**
   * @param tls for the HTTP port, or null for none
   * @param expire whether to withdraw what is left of expired purchases
   * @param webhook where to post alerts, if anywhere
   */
  public record Settings(
      Path folder,
      Address listen,
      @Nullable SSLContext tls,
      TokenCheck tokens,
      boolean expire,
      @Nullable URI webhook) {}

  private final List<Site> sites;
  private final Archive archive;
  private final ArchiveListener listener;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  public Archiver(List<Site> sites, Settings settings) throws IOException {
    this.sites = sites;
    archive = new Archive(settings.folder);
    archive.change(
        tables ->
            tables.coverage().copyOnly(sites.stream().map(Site::name).collect(Collectors.toSet())));
    archive.commit();
    List<Task> tasks = new ArrayList<>();
    if (settings.webhook != null) {
      tasks.add(new Webhook(settings.webhook, settings.folder.resolve("webhook-secret"), archive));
    }
    listener =
        new ArchiveListener(
            settings.listen, settings.tls, new ArchiveRoutes(archive, settings.tokens));
    var writer = new PageWriter(archive);
    List<FeedCopier> copiers =
        sites.stream()
            .map(site -> new FeedCopier(site.name, site.client::events, archive, writer))
            .toList();
    var sources = new Sources(sites, copiers, new SiteWatch(sites, archive), archive);
    tasks.addAll(copiers);
    tasks.addAll(
        List.of(
            writer,
            sources.watch(),
            new Reconciler(sources, archive),
            new Alerter(sources, archive)));
    if (settings.expire) {
      tasks.add(new Expirer(sources, archive));
    }
    tasks.forEach(this::repeat);
  }

  public URI uri() {
    return listener.uri();
  }

  /** Completes if the archiver stops by itself, with the reason. */
  public CompletableFuture<Throwable> failure() {
    return failure;
  }

  private void repeat(Task task) {
    threads.execute(
        () -> {
          try {
            while (!failure.isDone() && !threads.isShutdown()) {
              Thread.sleep(task.step());
            }
          } catch (InterruptedException _) {
            // The archiver is being closed.
          } catch (CompletionException e) {
            failure.complete(Objects.requireNonNullElse(e.getCause(), e));
          } catch (RuntimeException | Error e) {
            failure.complete(e);
          }
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    sites.forEach(site -> site.client.close());
    threads.close();
    try (archive) {
      if (!failure.isDone()) {
        archive.commit();
      }
    }
  }
}
