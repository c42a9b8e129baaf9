// The demo's buttons. They call the demo's own control port: a node has no way to harm itself.

import { byId, html, say } from "./draw.js";

/** The account that the buttons use while the user has named none. */
const FIRST_ACCOUNT = "acme";

const LOAD_PERIOD_MS = 2_000;

export function offerDemo(port, token, sites, watchAccount) {
  const ask = (options) => fetch(`http://127.0.0.1:${port}/orders`, { headers: { Authorization: `Bearer ${token}` }, ...options });
  const target = byId("target");
  target.append(...sites.map(({ name }) => html("option", {}, name)));
  target.value = (sites.find(({ name }) => name === sessionStorage.getItem("target")) ?? sites.at(-1)).name;
  target.onchange = () => {
    sessionStorage.setItem("target", target.value);
    document.querySelectorAll(".target").forEach((span) => (span.textContent = target.value));
  };
  target.onchange();

  // The number of the order that the line under the buttons tells of. A later one may undo it.
  let toldOrder = Infinity;
  const ordersBy = (response) => Number(response.headers.get("Escrow-Orders"));

  async function give(order, moral = "") {
    try {
      const response = await ask({ method: "POST", body: JSON.stringify(order) });
      const done = await response.text();
      toldOrder = ordersBy(response);
      if (response.ok) say(byId("story"), `${done[0].toUpperCase()}${done.slice(1)}. ${moral}`);
      else say(byId("story"), done, "bad");
      return response.ok;
    } catch {
      sayGone();
      return false;
    }
  }

  let loaded = false;
  const noteLoad = (on) => {
    loaded = on;
    byId("load").lastElementChild.textContent = on ? "Stop load" : "Start load";
  };
  // Another tab, or a command, may start or stop the load.
  const readLoad = () => ask().then(async (response) => {
    if (ordersBy(response) > toldOrder) say(byId("story"), "Another tab or a command has acted since the last button.");
    noteLoad((await response.text()) === "loading");
  }, sayGone);
  readLoad();
  setInterval(readLoad, LOAD_PERIOD_MS);
  byId("load").onclick = async () => {
    const on = !loaded;
    if (await give({ do: "load", on }, on ? "Sites answer locally, and rights follow the demand." : "")) noteLoad(on);
  };
  for (const button of [byId("buy"), byId("redeem")]) {
    button.onclick = () => {
      if (byId("account").value && !byId("account").reportValidity()) return;
      const account = byId("account").value || FIRST_ACCOUNT;
      watchAccount(account);
      give({ do: button.id, site: target.value, account, units: Number(button.value) });
    };
  }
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

function sayGone() {
  say(byId("story"), "The demo does not answer. If it was restarted, open the link that it printed.", "bad");
}
