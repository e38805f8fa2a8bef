// The tree of one episode of pauses: its origin at the top, and under it each branch of paused nodes.
"use strict";

// A branch with more nodes than this shows them as small squares, without their names.
const MAX_NAMED_NODES = 40;
const HEAT_CLASSES = 5;
// Branches stand side by side only if each gets this much room, and the whole tree gets enough for four.
const MIN_BRANCH_PX = 166;

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

const div = (className, ...children) => element("div", { className }, ...children);

// Sentences that are shared with the terminal have their tags in backticks.
const prose = (sentence) => sentence.split("`").map((part, i) => (i % 2 === 1 ? element("code", {}, part) : part));

const duration = (timeNs) => show("nanoseconds", timeNs).replace(" ", "\u00a0");

const nodesOf = (branch) => branch.nodes.map(([name, portCount, firstNs, port, peer, pausedNs]) => ({ name, portCount, firstNs, port, peer, pausedNs }));
const hopsOf = ({ hops: [fewest, furthest] }) => (fewest === furthest ? `hop ${fewest}` : `hops ${fewest} to ${furthest}`);

// The smallest round step of which HEAT_CLASSES reach `top`.
function roundStep(top) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(top, 1) / HEAT_CLASSES));
  return decade * [1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].find((step) => step * decade * HEAT_CLASSES >= top);
}

class PauseMap {
  constructor(figure, episode) {
    this.episode = episode;
    // Every drawn node and branch, with the time at which the pauses first reached it.
    this.parts = [];
    this.step = roundStep(most(episode.branches.flatMap(nodesOf).map((node) => node.pausedNs)));
    this.tree = element("ul", { className: "tree" }, element("li", {}, this.origin(), ...this.children(null)));
    const remarks = episode.remarks.map((remark) => element("p", { className: "caption" }, remark));
    figure.replaceChildren(div("map-notes", this.victims(), this.scale()), div("scrolls", this.tree), ...remarks, this.table());
    this.fit(figure.clientWidth);
  }

  fit(widthPx) {
    const { branches } = this.episode;
    const ends = branches.filter((_, i) => branches.every(({ parent }) => parent !== i));
    this.tree.className = widthPx >= MIN_BRANCH_PX * Math.max(4, ends.length) ? "tree side-by-side" : "tree indented";
  }

  // The times at which the pauses reached another node, in order.
  get onsets() {
    return [...new Set(this.parts.map(({ firstNs }) => firstNs))].sort((a, b) => a - b);
  }

  // Fades out what the pauses had not reached by then.
  showUntil(timeNs) {
    this.parts.forEach(({ drawn, firstNs }) => drawn.classList.toggle("unreached", firstNs > timeNs));
  }

  origin() {
    const { origin, causes, cycle } = this.episode;
    const heading = element("h4", {}, element("span", { className: "badge" }, "Origin"), " ", origin);
    const ring = cycle.length > 0 ? [PauseMap.ring(cycle)] : [];
    return div("branch origin", heading, ...ring, element("p", {}, ...prose(causes.join(" "))));
  }

  victims() {
    const { victims } = this.episode;
    const list = element("ul", {}, ...victims.map((victim) => element("li", {}, ...prose(victim))));
    return div("victims", element("h4", {}, "Victims"), victims.length > 0 ? list : "No other traffic is known to have met these pauses.");
  }

  scale() {
    const unit = scaleFor("nanoseconds", [this.step * HEAT_CLASSES]);
    const edges = Array.from({ length: HEAT_CLASSES + 1 }, (_, i) => THREE_DIGITS.format(unit.of(i * this.step)));
    const length = show("nanoseconds", this.episode.until_ns - this.episode.from_ns);
    return div(
      "heat-scale",
      element("h4", {}, `Time paused (${unit.name})`),
      div("swatches", ...edges.slice(1).map((_, i) => element("i", { className: `heat-${i}` }))),
      div("edges", ...edges.map((edge) => element("span", {}, edge))),
      element("small", {}, `Each node's worst port. The episode lasts ${length}.`),
    );
  }

  table() {
    const { ports, branches, from_ns, until_ns } = this.episode;
    const count = branches.reduce((sum, branch) => sum + branch.port_count, 0);
    const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
    const rows = ports.map(([name, port, peer, hops, firstNs, pausedNs]) =>
      row("td", [`${name} ${PauseMap.portName(port)}`, peer, hops, this.after(firstNs), duration(pausedNs), show("share", pausedNs / Math.max(1, until_ns - from_ns))]));
    const head = element("thead", {}, row("th", ["Port", "Paused by", "Hop", "First paused", "Time paused", "Share of the episode"]));
    const title = ports.length < count ? `The ${ports.length} most paused of its ${counted(count, "port")}` : `Its ${counted(count, "paused port")}`;
    return element("details", {}, element("summary", {}, title), div("scrolls", element("table", {}, head, element("tbody", {}, ...rows))));
  }

  // The branches that `parent` paused, with those that end the tree first.
  static childrenOf(branches, parent) {
    const isParent = (position) => branches.some((branch) => branch.parent === position);
    return [...branches.keys()].filter((i) => branches[i].parent === parent).sort((a, b) => isParent(a) - isParent(b));
  }

  children(parent) {
    const item = (i) => element("li", {}, this.branch(this.episode.branches[i]), ...this.children(i));
    const items = PauseMap.childrenOf(this.episode.branches, parent).map(item);
    return items.length > 0 ? [element("ul", {}, ...items)] : [];
  }

  branch(branch) {
    const nodes = nodesOf(branch);
    const firstNs = least(nodes.map((node) => node.firstNs));
    const worst = nodes.reduce((a, b) => (b.pausedNs > a.pausedNs ? b : a));
    const areNamed = nodes.length <= MAX_NAMED_NODES;
    const more = branch.hidden_count > 0 ? [element("small", {}, ` and ${branch.hidden_count} less paused`)] : [];
    const portCount = branch.port_count > nodes.length + branch.hidden_count ? `, ${counted(branch.port_count, "port")}` : "";
    const drawn = div(
      branch.are_victims ? "branch of-victims" : "branch",
      element("h4", {}, branch.title, portCount, element("small", {}, `${hopsOf(branch)} · reached ${this.after(firstNs)}`)),
      div(areNamed ? "nodes" : "nodes unnamed", ...nodes.map((node) => this.node(node, areNamed)), ...more),
      element("p", {}, `${branch.port_count > 1 ? "Worst: " : ""}${PauseMap.port(worst)}`),
    );
    this.parts.push({ drawn, firstNs });
    return drawn;
  }

  after(timeNs) {
    return timeNs > this.episode.from_ns ? `after ${duration(timeNs - this.episode.from_ns)}` : "at the start";
  }

  static portName(port) {
    return typeof port === "number" ? `port ${port}` : port;
  }

  static port({ name, port, peer, pausedNs }) {
    return `${name} ${PauseMap.portName(port)} → ${peer}, paused ${duration(pausedNs)}`;
  }

  node(node, isNamed) {
    const heat = Math.min(HEAT_CLASSES - 1, Math.floor(node.pausedNs / this.step));
    const title = `${PauseMap.port(node)}\n${counted(node.portCount, "port")} of ${node.name} paused here, the first ${this.after(node.firstNs)}`;
    const drawn = element("span", { className: `node heat-${heat}`, title }, isNamed ? node.name : "");
    this.parts.push({ drawn, firstNs: node.firstNs });
    return drawn;
  }

  // The switches of a deadlock on an ellipse, with an arrow from each to the one that it waits for.
  static ring(names) {
    const [width, height] = [340, Math.min(300, 70 + 16 * names.length)];
    const at = (turns) => [width / 2 + (width / 2 - 45) * Math.sin(2 * Math.PI * turns), height / 2 - (height / 2 - 14) * Math.cos(2 * Math.PI * turns)];
    const arrow = (_, i) => {
      const [[x, y], [nextX, nextY]] = [0.5, 0.51].map((along) => at((i + along) / names.length));
      const transform = `translate(${x} ${y}) rotate(${(Math.atan2(nextY - y, nextX - x) * 180) / Math.PI})`;
      return shape("path", { class: "waits", d: "M6 0L-5 5V-5Z", transform });
    };
    const label = (name, i) => {
      const [[x, y], half] = [at(i / names.length), 3.3 * name.length + 6];
      return shape("g", {}, shape("rect", { x: x - half, y: y - 10, width: 2 * half, height: 20, rx: 3 }), shape("text", { x, y }, name));
    };
    const ellipse = shape("ellipse", { cx: width / 2, cy: height / 2, rx: width / 2 - 45, ry: height / 2 - 14 });
    const centre = shape("text", { class: "note", x: width / 2, y: height / 2 }, "each waits for the next");
    const attributes = { class: "cycle", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": [...names, names[0]].join(" waits for ") };
    return shape("svg", attributes, ellipse, centre, ...names.map(arrow), ...names.map(label));
  }
}
