// The demo's buttons. They call the demo's own control port: a node has no way to harm itself.

import { byId, html } from "./draw.js";

export function offerDemo(port, token, sites) {
  const target = byId("target");
  const nameTarget = () => document.querySelectorAll(".target").forEach((span) => (span.textContent = target.value));
  target.append(...sites.map(({ name }) => html("option", {}, name)));
  target.value = sites.at(-1).name;
  target.onchange = nameTarget;
  nameTarget();

  async function give(order, moral) {
    const story = byId("story");
    try {
      const response = await fetch(`http://127.0.0.1:${port}/orders`, {
        method: "POST",
        headers: { Authorization: `Bearer ${token}` },
        body: JSON.stringify(order),
      });
      const done = await response.text();
      story.className = response.ok ? "" : "bad";
      story.textContent = response.ok ? `${done[0].toUpperCase()}${done.slice(1)}. ${moral}` : done;
      return response.ok;
    } catch {
      story.className = "bad";
      story.textContent = "The demo does not answer. If it was restarted, open the link that it printed.";
      return false;
    }
  }

  let loaded = false;
  byId("load").onclick = async () => {
    const moral = loaded ? "" : "Sites answer locally, and rights follow the demand.";
    if (await give({ do: "load", on: !loaded }, moral)) loaded = !loaded;
    byId("load").lastElementChild.textContent = loaded ? "Stop load" : "Start load";
  };
  byId("cut").onclick = () =>
    give({ do: "cut", a: target.value, b: "rest", one_way: false },
      "It sells from its own rights until they run out.");
  byId("kill").onclick = () =>
    give({ do: "kill", site: target.value, node: "leader" },
      "If a majority is up, another takes over and loses nothing.");
  byId("mend").onclick = () =>
    give({ do: "mend" }, "The sites settle by themselves.");
  byId("demo").hidden = false;
}
