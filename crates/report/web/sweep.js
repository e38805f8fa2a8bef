// The plots of a sweep.
"use strict";

const mean = (values) => values.reduce((a, b) => a + b) / values.length;
const capital = (text) => text[0].toUpperCase() + text.slice(1);

const hasRequirements = data.required.length > 0;

// A point is a scheme with one choice of settings. The worst seed decides a requirement, so that is
// the figure of a metric that has one. Other metrics are averaged. The points come best first.
const points = data.points.map((point) => {
  const [runs, limits] = [point.runs.map((index) => data.runs[index]), new Map(point.limits)];
  const combined = (metric, figures) => {
    const worst = data.metrics[metric].better === "lower" ? most : least;
    const known = figures.map(number).filter((figure) => figure !== null);
    return known.length > 0 ? (limits.has(metric) ? worst : mean)(known) : null;
  };
  const figureOf = (_, metric) => combined(metric, runs.map((run) => run.figures[metric]));
  const endOf = (metric, end) => combined(metric, runs.map((run) => run.intervals[metric]?.[end] ?? run.figures[metric]));
  const estimated = new Set(runs.flatMap((run) => Object.keys(run.intervals).map(Number)));
  const intervals = Object.fromEntries([...estimated].map((metric) => [metric, [endOf(metric, 0), endOf(metric, 1)]]));
  const { scheme, values } = runs[0];
  const [unfinished, isWhole] = [runs.flatMap((run) => run.unfinished), runs.every((run) => run.trouble === null)];
  return { ...point, scheme, values, runs, limits, figures: data.metrics.map(figureOf), intervals, unfinished, isWhole };
});

// A figure of a run or of a point, with the sign and the interval of an estimate.
function figureText({ figures, intervals, unfinished }, metric) {
  const [{ unit }, figure] = [data.metrics[metric], number(figures[metric])];
  if (figure === Infinity || unfinished.includes(metric)) return "unfinished";
  if (figure === null || !(metric in intervals)) return show(unit, figure);
  const [low, high] = intervals[metric].map(number);
  return `~${show(unit, figure)} (${show(unit, low)} ${Number.isFinite(high) ? `to ${show(unit, high)}` : "or more"})`;
}

const varies = (metric) => points.some((point) => point.figures[metric] !== points[0].figures[metric]);
const varying = [...data.metrics.keys()].filter(varies);

function fill(select, labels, chosen) {
  select.append(...labels.map((label, place) => new Option(label, place, false, place === chosen)));
  select.addEventListener("change", drawAll);
  return select;
}

// The first of these metrics that varies, or else any that does.
function preferred(names, taken) {
  const wished = names.map((name) => data.metrics.findIndex((metric) => metric.name === name));
  return [...wished, ...varying].find((metric) => varying.includes(metric) && metric !== taken) ?? 0;
}

const titles = data.metrics.map((metric) => metric.title);
const titleWithNote = ({ title, note }) => (note === null ? title : `${title} (${note})`);
const up = preferred([...data.required, "read_p99", "collective_time", "slowdown_p99"]);
fill(byId("up"), titles, up);
fill(byId("across"), titles, preferred([...data.required, "paused_share", "bus_bandwidth", "peak_buffer"], up));
fill(byId("against"), data.settings.map((setting) => setting.key), 0);
const filters = data.settings.map((setting) => {
  const select = fill(element("select"), ["all", ...setting.values], 0);
  byId("filters").append(element("label", {}, element("code", {}, setting.key), " ", select));
  return select;
});

// The points that the controls let through, and the best of them. Those are the Pareto front of the
// points that meet the requirements, or the nearest miss if there are none.
function selection() {
  const [shown, only] = [data.schemes.map((_, place) => isShown(place)), filters.map((select) => select.value - 1)];
  const chosen = points.filter((point) => shown[point.scheme] && only.every((value, i) => value < 0 || value === point.values[i]));
  const metrics = [byId("across"), byId("up")].map((select) => Number(select.value));
  const passing = chosen.filter((point) => point.meets);
  const isMiss = hasRequirements && passing.length === 0;
  const front = isMiss ? new Set(chosen.filter((point) => point.isWhole).slice(0, 1)) : paretoFront(passing, metrics);
  return { chosen, metrics, front, isMiss };
}

function paretoFront(candidates, metrics) {
  const ranked = candidates.filter((point) => metrics.every((metric) => Number.isFinite(point.figures[metric])));
  const cost = (point) => metrics.map((metric) => point.figures[metric] * (data.metrics[metric].better === "lower" ? 1 : -1));
  const costs = ranked.map((point) => [...cost(point), point]).sort((a, b) => a[0] - b[0] || a[1] - b[1]);
  const front = new Set();
  let [bestX, bestY] = [Infinity, Infinity];
  for (const [x, y, point] of costs) {
    if (y < bestY || (x === bestX && y === bestY)) {
      front.add(point);
      [bestX, bestY] = [x, y];
    }
  }
  return front;
}

function describe(point, metrics) {
  const settings = data.settings.map((setting, i) => `${setting.key} = ${setting.values[point.values[i]]}`);
  const over = (m) => (point.runs.length === 1 ? "" : `, ${point.limits.has(m) ? "worst" : "mean"} of ${point.runs.length} seeds`);
  const figures = metrics.map((m) => `${titleWithNote(data.metrics[m])}: ${figureText(point, m)}${over(m)}`);
  const marked = (words, some) => (some.length > 0 ? [`${words} ${some.map((m) => titles[m]).join(", ")}`] : []);
  return [data.schemes[point.scheme], ...settings, ...figures, ...marked("fails on", point.misses), ...marked("unsure on", point.open)];
}

// `lines` draws the metric's requirements across the plot, given which axis this is.
function metricAxis(metric, chosen) {
  const { title, note, unit, better } = data.metrics[metric];
  const scale = scaleFor(unit, chosen.map((point) => point.figures[metric]));
  const limits = new Set(chosen.map((point) => point.limits.get(metric)).filter((limit) => limit !== undefined));
  const lines = (own, other) => [...limits].map((limit) => ({
    type: "line",
    [`${own}0`]: scale.of(limit),
    [`${own}1`]: scale.of(limit),
    [`${other}ref`]: "paper",
    [`${other}0`]: 0,
    [`${other}1`]: 1,
    line: { color: BAD, width: 1.5, dash: "dash" },
    label: { text: plain(`required: ${show(unit, limit)}`), textposition: "middle", yanchor: own === "y" ? "top" : "bottom", font: { color: BAD, size: 11 } },
  }));
  // A line at the very edge of a plot is easy to miss, so the axis goes a little beyond it.
  const include = [...limits].flatMap((limit) => {
    const shown = [limit, ...chosen.map((point) => point.figures[metric]).filter(Number.isFinite)];
    const room = 0.08 * (most(shown) - least(shown));
    return [limit - room, limit + room].map(scale.of);
  });
  const label = `${title} (${scale.name})${note === null ? "" : `, ${note}`}, ${better} is better`;
  return { scale, of: (point) => scale.of(point.figures[metric]), title: plain(label), lines, range: { autorangeoptions: { include } } };
}

const BEST_LISTED = 10;
const bestMarker = (isMiss) => ({ symbol: isMiss ? "diamond" : "star", size: 14, line: { color: INK, width: 1 } });

function markers(some, x, y, metrics, marker) {
  return {
    x: some.map(x),
    y: some.map(y),
    hovertext: some.map((point) => describe(point, metrics).map(plain).join("<br>")),
    hoverinfo: "text",
    mode: "markers",
    showlegend: false,
    marker: { color: some.map((point) => colour(point.scheme)), ...marker },
  };
}

// Bars for the intervals of a scheme's points on one metric, if they have any. One without an upper end reaches
// beyond all the `chosen` points.
function errorBars(some, chosen, metric, scale) {
  if (!some.some((point) => metric in point.intervals)) return undefined;
  const top = 1.2 * most(chosen.flatMap((point) => point.intervals[metric] ?? []).concat(chosen.map((point) => point.figures[metric])).filter(Number.isFinite));
  const reach = (end) => some.map((point) => scale.of(Math.abs(Math.min(point.intervals[metric]?.[end] ?? NaN, top) - point.figures[metric])) ?? 0);
  return { visible: true, symmetric: false, array: reach(1), arrayminus: reach(0), thickness: 0.7, width: 0, color: colour(some[0].scheme) };
}

const symbolOf = (point) => (point.meets ? "circle" : point.unsure ? "square" : "circle-open");

const byScheme = (some) => [...Map.groupBy(some, (point) => point.scheme)];

plotBuilders.push(function tradeOffs() {
  if (data.metrics.length === 0) return [];
  const { chosen, metrics, front, isMiss } = selection();
  const [x, y] = metrics.map((metric) => metricAxis(metric, chosen));
  const unseen = chosen.filter((point) => x.of(point) === null || y.of(point) === null).length;
  byId("front-count").textContent =
    (isMiss ? `No point that is shown ${chosen.some((point) => point.unsure) ? "is sure to meet" : "meets"} the requirements.` : `On the front: ${front.size} of ${chosen.length}.`) +
    (unseen > 0 ? ` Not drawn, for want of a finite figure: ${unseen}.` : "");
  byId("best").replaceChildren(...[...front].slice(0, BEST_LISTED).map((point) => {
    const [label, ...facts] = describe(point, metrics);
    return element("li", {}, isMiss ? (point.unsure ? "Likeliest: " : "Nearest miss: ") : "", schemeLabel(point.scheme, label), ` · ${facts.join(" · ")}`);
  }), ...(front.size > BEST_LISTED ? [element("li", {}, "The table of runs has the rest.")] : []));
  const draw = (some, marker) => markers(some, x.of, y.of, metrics, marker);
  const size = chosen.length > 500 ? 4 : 9;
  const clouds = byScheme(chosen.filter((point) => point.isWhole)).map(([scheme, some]) => ({
    ...draw(some, { color: colour(scheme), size, opacity: 0.7, symbol: some.map(symbolOf) }),
    error_x: errorBars(some, chosen, metrics[0], x.scale),
    error_y: errorBars(some, chosen, metrics[1], y.scale),
    name: plain(data.schemes[scheme]),
    showlegend: true,
  }));
  const crosses = draw(chosen.filter((point) => !point.isWhole), { symbol: "x", size });
  const stars = { ...draw([...front], bestMarker(isMiss)), uid: "front", mode: "lines+markers", line: { color: SOFT, width: 1, dash: "dot" } };
  const shapes = [...x.lines("x", "y"), ...y.lines("y", "x")];
  return [[byId("front"), [...clouds, crosses, stars], { xaxis: axis(x.title, x.range), yaxis: axis(y.title, y.range), shapes }]];
});

// A scheme's median and range of one metric, at each value of a setting.
function trend(scheme, some, setting, metric, scale) {
  const { key, values } = data.settings[setting];
  const measured = some.filter((point) => point.isWhole && point.figures[metric] !== null);
  const groups = [...Map.groupBy(measured, (point) => point.values[setting])].sort(([a], [b]) => a - b);
  const sorted = groups.map(([, group]) => Float64Array.from(group, (point) => point.figures[metric]).sort());
  const medians = sorted.map((figures) => (figures[(figures.length - 1) >> 1] + figures[figures.length >> 1]) / 2);
  const reach = (end) => sorted.map((figures, i) => scale.of(Math.abs(figures.at(end) - medians[i])));
  const sign = measured.some((point) => metric in point.intervals) ? "~" : "";
  const hoverLines = ([value], i) => [data.schemes[scheme], `${key} = ${values[value]}`, sign + show(data.metrics[metric].unit, medians[i])];
  const isCrowded = groups.length > 60;
  return {
    x: groups.map(([value]) => value),
    y: medians.map(scale.of),
    error_y: { visible: !isCrowded, symmetric: false, array: reach(-1), arrayminus: reach(0), thickness: 1, width: 2 },
    hovertext: groups.map((group, i) => hoverLines(group, i).map(plain).join("<br>")),
    hoverinfo: "text",
    mode: isCrowded ? "lines" : "lines+markers",
    line: { color: colour(scheme), width: isCrowded ? 1 : 2 },
  };
}

plotBuilders.push(function* metricsAgainstSettings() {
  if (data.settings.length === 0) return;
  const { chosen, front, isMiss } = selection();
  const setting = Number(byId("against").value);
  const { key, values } = data.settings[setting];
  const tickvals = [...values.keys()].filter((place) => place % Math.ceil(values.length / 8) === 0);
  const ticks = { tickvals, ticktext: tickvals.map((place) => plain(values[place])), range: [-0.5, values.length - 0.5] };
  const heading = (metric) => [capital(titleWithNote(data.metrics[metric])), element("small", {}, ` ${data.metrics[metric].better} is better`)];
  const plots = panels(byId("metric-plots"), varying.map(heading));
  for (const [i, metric] of varying.entries()) {
    const { scale, of, lines, range } = metricAxis(metric, chosen);
    const draw = (some, marker) => markers(some, (point) => point.values[setting], of, [metric], marker);
    const trends = byScheme(chosen).map(([scheme, some]) => trend(scheme, some, setting, metric, scale));
    const crosses = draw(chosen.filter((point) => !point.isWhole), { symbol: "x" });
    const layout = { showlegend: false, xaxis: axis(plain(key), ticks), yaxis: axis(plain(`${titles[metric]} (${scale.name})`), range), shapes: lines("y", "x") };
    yield [plots[i], [...trends, crosses, draw([...front], { ...bestMarker(isMiss), size: 11 })], layout];
  }
});

const constant = data.metrics.flatMap((heading, metric) =>
  varying.includes(metric) ? [] : [`${titleWithNote(heading)}, ${figureText(points[0], metric)}`]);
if (constant.length > 0) byId("constant").textContent = `The same at every point: ${constant.join("; ")}.`;
