package dev.escrow.workload.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.escrow.api.Call;
import dev.escrow.workload.model.Fault.Nodes;
import dev.escrow.workload.model.Fault.Pick;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the files of {@code workloads/FORMAT.md}. */
public final class WorkloadFile {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final Wan wan;
  private final double durationS;
  private final List<Group> groups;

  private WorkloadFile(Json top, Wan wan) {
    this.wan = wan;
    durationS = top.get("duration_s").number();
    Weights demand = sites(top.get("demand"));
    groups = top.get("groups").objects(group -> group(group, demand));
  }

  /**
   * Reads a workload and the network file beside it.
   *
   * @throws InvalidWorkloadException naming the place in the file that is wrong
   */
  public static Workload read(Path file) throws IOException {
    Json root = parse(file);
    Wan wan = readWan(file.resolveSibling(root.get("wan").text()));
    String name = file.getFileName().toString().replaceFirst("\\.json$", "");
    return root.object(top -> new WorkloadFile(top, wan).workload(name, top));
  }

  public static Wan readWan(Path file) throws IOException {
    return parse(file).object(WorkloadFile::wan);
  }

  private static Json parse(Path file) throws IOException {
    try {
      return new Json(MAPPER.readTree(Files.readString(file)), file.toString());
    } catch (JsonProcessingException e) {
      throw new InvalidWorkloadException(file + ": " + e.getMessage());
    }
  }

  private static Wan wan(Json top) {
    top.get("about").text();
    List<double[]> rows =
        top.get("rtt_ms")
            .list(row -> row.list(Json::number).stream().mapToDouble(d -> d).toArray());
    return new Wan(top.get("sites").list(Json::text), rows.toArray(double[][]::new));
  }

  private Workload workload(String name, Json top) {
    top.get("about").text();
    return new Workload(
        name,
        top.get("seed").bits(),
        wan,
        top.get("nodes").object(n -> wan.sites().stream().map(s -> n.get(s).count()).toList()),
        durationS,
        top.get("warmup_s").number(),
        top.get("client").object(WorkloadFile::client),
        groups,
        top.get("streams").objects(this::stream),
        top.get("faults").objects(this::fault),
        1);
  }

  private static Client client(Json json) {
    return new Client(
        json.get("timeout_ms").number(),
        json.get("backoff_ms").number(),
        json.get("retry_to").list(target -> target.oneOf(Target.values())));
  }

  private Group group(Json json, Weights demand) {
    List<String> places = new ArrayList<>(wan.sites());
    places.add("home");
    return new Group(
        json.get("name").text(),
        json.get("count").count(),
        dist(json.get("allowance")),
        json.get("home", this::sites, demand),
        json.get("move_s", Json::number, Group.STAYS),
        json.get("spread").list(Json::number),
        json.get("bought_at", at -> weights(at, places), Weights.only(wan.size(), places.size())));
  }

  private Stream stream(Json json) {
    Json holds = json.find("holds");
    Json refunds = json.find("refunds");
    return new Stream(
        groupNamed(json.get("group")),
        json.get("op").oneOf(Stream.Op.values()),
        json.get("phases").objects(this::phase),
        json.get("from_s", Json::number, 0.0),
        json.get("until_s", Json::number, durationS),
        new Stream.Popularity(
            json.get("sweep", Json::bool, false),
            json.get("zipf", Json::number, 0.0),
            json.get("drift", Json::number, 0.0)),
        json.get("batch", WorkloadFile::dist, Dist.constant(1)),
        dist(json.get("units")),
        json.get("id").oneOf(Stream.IdForm.values()),
        optionalSites(json.find("then_redeem_at")),
        json.get("repeats", list -> list.objects(WorkloadFile::repeat), List.of()),
        holds == null ? null : holds.object(WorkloadFile::holds),
        refunds == null ? null : refunds.object(WorkloadFile::refunds));
  }

  private static Stream.Refunds refunds(Json json) {
    return new Stream.Refunds(
        json.get("p").number(),
        dist(json.get("after_ms")),
        json.get("part_p", Json::number, 0.0),
        json.get("elsewhere_p", Json::number, 0.0));
  }

  private static Stream.Holds holds(Json json) {
    return new Stream.Holds(
        json.get("p").number(),
        dist(json.get("spare_units")),
        dist(json.get("job_ms")),
        json.get("timeout_s", Json::integer, Call.DEFAULT_HOLD_SECONDS),
        json.get("release_p", Json::number, 0.0));
  }

  private Stream.Phase phase(Json json) {
    return new Stream.Phase(
        json.get("s").number(), json.get("rate").number(), optionalSites(json.find("at")));
  }

  private static Stream.Repeat repeat(Json json) {
    return new Stream.Repeat(
        json.get("p").number(),
        dist(json.get("after_ms")),
        json.get("to").oneOf(Target.values()),
        json.get("add_units", Json::integer, 0L));
  }

  private Fault fault(Json json) {
    return new Fault(
        json.get("at_s").number(),
        json.get("for_s").number(),
        json.get("times", Json::count, 1),
        json.get("every_s", Json::number, 0.0),
        action(json));
  }

  private Fault.Action action(Json json) {
    Json verb = json.get("do");
    return switch (verb.text()) {
      case "cut" -> new Fault.Cut(links(json));
      case "degrade" ->
          new Fault.Degrade(links(json), json.get("delay_ms").number(), json.get("loss").number());
      case "kill" -> stop(json, false);
      case "power_loss" -> stop(json, true);
      case "pause" -> new Fault.Pause(nodes(json));
      case "unplug" -> new Fault.Unplug(nodes(json));
      case "slow_disk" -> new Fault.SlowDisk(nodes(json), json.get("delay_ms").number());
      case "clock" -> new Fault.Clock(nodes(json), json.get("offset_ms").integer());
      default -> throw verb.problem("unknown fault \"" + verb.text() + "\"");
    };
  }

  private Fault.Stop stop(Json json, boolean powerLoss) {
    Fault.Disk disk = json.get("disk", d -> d.oneOf(Fault.Disk.values()), Fault.Disk.INTACT);
    double ageS = disk == Fault.Disk.OLD ? json.get("age_s").number() : 0;
    return new Fault.Stop(nodes(json), powerLoss, disk, ageS);
  }

  private Fault.Links links(Json json) {
    Json b = json.get("b");
    List<Integer> others = b.is("rest") ? List.of() : b.list(this::site);
    b.expect(b.is("rest") || !others.isEmpty(), "some sites or \"rest\"");
    return new Fault.Links(
        json.get("a").list(this::site), others, json.get("one_way", Json::bool, false));
  }

  private Nodes nodes(Json json) {
    Json where = json.get("site");
    int site = where.is("all") ? Nodes.ALL_SITES : where.is("any") ? Nodes.ANY_SITE : site(where);
    Json which = json.get("nodes");
    if (which.isNumber()) {
      return Nodes.count(site, which.count());
    }
    Pick pick = which.oneOf(new Pick[] {Pick.MINORITY, Pick.ALL, Pick.LEADER});
    if (pick == Pick.LEADER) {
      // One node decides for all of a site's accounts, so the group need only exist.
      groupNamed(json.get("of"));
    }
    return Nodes.of(site, pick);
  }

  private int groupNamed(Json name) {
    List<String> names = groups.stream().map(Group::name).toList();
    name.expect(names.contains(name.text()), "one of the groups " + names);
    return names.indexOf(name.text());
  }

  private int site(Json name) {
    return name.located(() -> wan.site(name.text()));
  }

  private @Nullable Weights optionalSites(@Nullable Json json) {
    return json == null ? null : sites(json);
  }

  private Weights sites(Json json) {
    return weights(json, wan.sites());
  }

  private static Weights weights(Json json, List<String> keys) {
    double[] weights =
        json.object(o -> keys.stream().mapToDouble(key -> o.get(key, Json::number, 0.0)).toArray());
    return json.located(() -> Weights.of(weights));
  }

  private static Dist dist(Json json) {
    return json.located(
        () ->
            json.isNumber()
                ? Dist.constant(json.integer())
                : Dist.of(json.list(WorkloadFile::band)));
  }

  private static Dist.Band band(Json json) {
    List<Json> parts = json.list(part -> part);
    json.expect(parts.size() == 3, "[weight, lo, hi]");
    return new Dist.Band(parts.get(0).number(), parts.get(1).integer(), parts.get(2).integer());
  }
}
