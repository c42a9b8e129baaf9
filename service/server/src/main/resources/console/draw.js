// Elements and charts. Text only ever goes in as text, since nodes pass on what callers wrote.

const COLORS = ["#6ea8fe", "#45d0c0", "#b995f7", "#f08fc0", "#c3d96b", "#f5a36b",
  "#5b7ce0", "#2f9e8f", "#8a63d2", "#c25e94", "#8ba33e", "#bd7440"];
const HISTORY_MS = 60_000;

export const byId = (id) => document.getElementById(id);
export const sum = (values) => values.reduce((a, b) => a + b, 0);
export const whole = (value) => Math.round(value).toLocaleString("en-US");
export const siteColor = (index) => COLORS[index % COLORS.length];
export const short = new Intl.NumberFormat("en-US", { notation: "compact" }).format;

const maker = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
};
export const html = maker("http://www.w3.org/1999/xhtml");
export const svg = maker("http://www.w3.org/2000/svg");

/** Leaves unchanged children alone, so that selections and tooltips last. */
export function show(parent, children) {
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

/** Changes a text only if it differs, since screen readers announce each change. */
export function say(element, text, tone = "") {
  element.className = tone;
  if (element.textContent !== text) element.textContent = text;
}

/** Makes a unit of the drawing one pixel, so that its labels keep their size on any screen. */
export function fit(drawing) {
  const { width, height } = drawing.getBoundingClientRect();
  drawing.setAttribute("viewBox", `0 0 ${width} ${height}`);
  return { width, height };
}

/** A label, a bar of [value, color] parts on a scale up to `full`, and a figure. */
export function bar(label, parts, full, figure) {
  let x = 0;
  const rects = parts.map(([value, fill]) => {
    const width = value / (full || 1); // A share, since browsers clamp large coordinates.
    x += width;
    return svg("rect", { x: x - width, width, height: 1, fill });
  });
  return [
    html("span", { title: label }, label),
    svg("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" }, ...rects),
    html("span", {}, figure),
  ];
}

/** The last minute of one figure for each site, drawn as a stack, or as lines with gaps where it is unknown. */
export class History {
  #points = [];
  #stacked;

  constructor({ stacked }) {
    this.#stacked = stacked;
  }

  add(bySite) {
    const now = performance.now();
    this.#points = this.#points.filter(({ at }) => now - at <= HISTORY_MS);
    this.#points.push({ at: now, bySite });
  }

  draw(chart) {
    const { width, height } = fit(chart);
    const [left, top, bottom] = [40, 8, height - 20];
    const last = this.#points.at(-1);
    const level = (bySite, site) => (this.#stacked ? sum(bySite.slice(0, site + 1)) : (bySite[site] ?? 0));
    const ceiling = roundUp(Math.max(10, ...this.#points.flatMap(({ bySite }) => bySite.map((_, site) => level(bySite, site)))));
    const x = (at) => width - ((last.at - at) / HISTORY_MS) * (width - left);
    const y = (value) => bottom - (value / ceiling) * (bottom - top);
    const edge = (site) => this.#points.map(({ at, bySite }) => `${x(at)},${y(level(bySite, site))}`);
    const path = (site) => this.#points.map(({ at, bySite }, i) => {
      const pen = this.#points[i - 1]?.bySite[site] === undefined ? "M" : "L";
      return bySite[site] === undefined ? "" : `${pen}${x(at)},${y(bySite[site])}`;
    });
    const shape = (site) =>
      this.#stacked
        ? svg("polygon", { fill: siteColor(site), points: [...edge(site), ...edge(site - 1).reverse()].join(" ") })
        : svg("path", { stroke: siteColor(site), d: path(site).join("") });
    show(chart, [
      ...[0, ceiling / 2, ceiling].flatMap((value) => [
        svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
        svg("text", { class: "end", x: left - 6, y: y(value) + 4 }, short(value)),
      ]),
      svg("text", { class: "start", x: left, y: height - 4 }, "a minute ago"),
      svg("text", { class: "end", x: width, y: height - 4 }, "now"),
      ...(last?.bySite ?? []).map((_, site) => shape(site)),
    ]);
  }
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.2, 1.6, 2, 3, 4, 5, 6, 8, 10].find((step) => step * power >= value);
}
