// Signs in, and then redraws the page from what the cluster last said.

import { Account } from "./account.js";
import { Cluster } from "./cluster.js";
import { offerDemo } from "./demo.js";
import { byId } from "./draw.js";
import { drawSites } from "./sites.js";
import { drawHottest, drawRates, hottest } from "./traffic.js";

const REDRAW_MS = 500;

/** Until the user chooses an account, the page turns to any that is this many times hotter. */
const CLEARLY_HOTTER = 1.5;

/**
 * A link's token leaves the address bar at once. A demo's port counts only with the token that it
 * came with, so that no link can have a token from earlier sent elsewhere.
 */
function takeLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (!link.has("token")) return false;
  remember(link.get("token"), Number(link.get("demo")));
  history.replaceState(null, "", location.pathname);
  return true;
}

function remember(token, demoPort) {
  sessionStorage.setItem("entry", JSON.stringify({ token, demoPort }));
}

function askForToken(why) {
  document.querySelector("main").hidden = byId("health").hidden = byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  byId("refusal").textContent = why;
}

function watch(cluster, demoPort, token) {
  let account;
  let chosen = false;
  const follow = (name) => {
    account?.close();
    account = new Account(cluster, name, chosen || Boolean(demoPort));
    byId("account").value = name;
  };
  const choose = (name) => {
    chosen = true;
    sessionStorage.setItem("account", name);
    follow(name);
  };
  if (sessionStorage.getItem("account")) choose(sessionStorage.getItem("account"));
  byId("account").onfocus = () => (chosen = true);
  byId("hottest").onclick = ({ target }) => {
    if (target.closest("button")) choose(target.closest("button").value);
  };
  byId("choose").onsubmit = (event) => {
    event.preventDefault();
    choose(byId("account").value);
  };
  const redraw = () => {
    const accounts = hottest(cluster.sites);
    const followedRate = accounts.find(({ name }) => name === account?.name)?.rate ?? 0;
    if (!chosen && accounts[0]?.rate > CLEARLY_HOTTER * followedRate) follow(accounts[0].name);
    drawSites(cluster);
    drawRates(cluster);
    drawHottest(accounts, account?.name);
    account?.draw(cluster.sites);
  };
  if (demoPort) offerDemo(demoPort, token, cluster.sites, (name) => name === account?.name ? (chosen = true) : choose(name));
  document.querySelector("main").hidden = false;
  byId("sign-out").hidden = !token;
  redraw();
  setInterval(() => document.querySelector("main").hidden || redraw(), REDRAW_MS);
}

takeLink();
window.onhashchange = () => takeLink() && location.reload();
byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  if (!byId("token").value.trim()) return askForToken("That was only spaces. Paste the token again.");
  remember(byId("token").value.trim());
  location.reload();
};
byId("sign-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};

// A node that checks no tokens lets the page in without one.
const { token = "", demoPort } = JSON.parse(sessionStorage.getItem("entry") ?? "{}");
const cluster = new Cluster(token);
const refuse = (error) => askForToken(token ? error.message : "");
cluster.open(refuse).then(() => watch(cluster, demoPort, token), refuse);
