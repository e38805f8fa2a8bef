// The plots of one run of each scheme over time: queues, the incast, and bystanders.
"use strict";

const withTimeline = () => shownSchemes().filter((scheme) => scheme.timeline);
const startOf = (schemes) => least(schemes.map((scheme) => scheme.timeline.start_ns));

// It spans these times. But if nearly all of the area under `series` is in its first quarter, it
// opens on that part and says so.
function timeAxis(times, series = []) {
  const [first, end] = [least(times), most(times)];
  const bulk = most(series.map(endOfBulk));
  const last = bulk > first && bulk - first < (end - first) / 4 ? first + 1.5 * (bulk - first) : end;
  // After a late start, it takes more digits to tell two times apart.
  const digits = 4 + (last > first ? Math.floor(Math.log10(last / (last - first))) : 0);
  const time = { ...scaleFor("nanoseconds", [last]), digits };
  const margin = (last - first) / 80;
  const range = last > first ? { range: [time.of(first - margin), time.of(last + margin)] } : {};
  const rest = last < end ? `; double-click for all ${show("nanoseconds", end - first)}` : "";
  return { time, xaxis: axis(`time (${time.name})${rest}`, range) };
}

function endOfBulk({ at_ns, values }) {
  let area = 0;
  const areas = at_ns.map((at, i) => (area += i > 0 ? values[i - 1] * (at - at_ns[i - 1]) : 0));
  return at_ns[areas.findIndex((sum) => sum >= 0.9 * area)] ?? 0;
}

const SMALL_LEGEND = { ...LAYOUT.legend, font: { size: 10 } };
const hoverOf = (time, unit) => `%{y:.3~r} ${unit} at %{x:.${time.digits}~r} ${time.name}`;
const panelsOf = (grid, schemes, note = () => "") =>
  panels(grid, schemes.map((scheme) => [schemeLabel(scheme.place, scheme.label), element("small", {}, ` ${note(scheme)}`)]));

// Panels that are to be compared share their range, and start at zero.
function sharedAxis(title, values) {
  const top = most(values);
  return axis(title, top > 0 ? { range: [-0.03 * top, 1.1 * top] } : { range: [0, 1] });
}

registerPlot("queues", (grid) => {
  const schemes = withTimeline();
  const all = schemes.map((scheme) => scheme.timeline.queues);
  const depths = all.flatMap(({ hottest }) => hottest.map(({ depth }) => depth));
  const ends = depths.flatMap(({ at_ns }) => [...at_ns.slice(0, 1), ...at_ns.slice(-1)]);
  const deepest = all.flatMap(({ hottest }) => hottest.slice(0, 1).map(({ depth }) => depth));
  const { time, xaxis } = timeAxis(ends.length > 0 ? ends : [startOf(schemes), ...schemes.map((scheme) => scheme.timeline.end_ns)], deepest);
  const asked = required("peak_queue");
  const heights = all.flatMap(({ hottest, limit_bytes, ecn_bytes }) => [hottest[0]?.peak_bytes ?? 0, limit_bytes ?? 0, ...(ecn_bytes ?? []), ...asked.map(({ limit }) => limit)]);
  const bytes = scaleFor("bytes", heights);
  const pausing = most([1, ...all.flatMap((queues) => queues.pausing.values)]);
  const note = ({ timeline }) => `peak ${show("bytes", timeline.queues.hottest[0]?.peak_bytes ?? 0)}`;
  return panelsOf(grid, schemes, note).map((plot, i) => {
    const [queues, tint] = [all[i], colour(schemes[i].place)];
    const line = ({ at_ns, values }, of) => ({ x: at_ns.map(time.of), y: values.map(of), mode: "lines" });
    const traces = queues.hottest.map(({ name, depth }, rank) => ({
      ...line(depth, bytes.of),
      name: plain(name),
      line: { color: tint, width: [2, 1.2, 1.2][rank], dash: ["solid", "solid", "dot"][rank] },
      opacity: rank === 1 ? 0.5 : 1,
      hovertemplate: hoverOf(time, bytes.name),
    }));
    const strip = { yaxis: "y2", fill: "tozeroy", name: "", showlegend: false, hovertemplate: hoverOf(time, "ports paused") };
    const paused = queues.pausing.at_ns.length > 0 ? queues.pausing : { at_ns: [0], values: [0] };
    traces.push({ ...line(paused, Number), ...strip, line: { color: SOFT, width: 1, shape: "hv" } });
    const limits = thresholds(queues, bytes, most(heights));
    const isEmpty = queues.hottest.every(({ depth }) => depth.at_ns.length === 0);
    return [plot, traces, {
      xaxis: { ...xaxis, anchor: "y2" },
      yaxis: { ...sharedAxis(`queue (${bytes.name})`, heights.map(bytes.of)), domain: [0.24, 1] },
      yaxis2: axis("paused<br>(ports)", { domain: [0, 0.17], range: [0, 1.1 * pausing], tickvals: [0, pausing] }),
      legend: SMALL_LEGEND,
      margin: { ...LAYOUT.margin, t: 60, r: 58 },
      shapes: [...limits.map(({ y, font }) => rule("y", y, font.color)), ...asked.map(({ title, limit }) => requirementRule({ title, limit: bytes.of(limit) }))],
      annotations: [...limits.filter(({ text }) => text), ...(isEmpty ? [remark(`No queue reached ${show("bytes", queues.floor_bytes)},<br>where sampling begins.`)] : [])],
    }];
  });
});

// Labels in the right margin, one for each threshold.
function thresholds({ ecn_bytes, limit_bytes }, bytes, top) {
  const [min, max] = ecn_bytes ?? [null, null];
  const ecn = max - min < top / 16 ? [["", min, SOFT], ["ECN", max, SOFT]] : [["Kmin", min, SOFT], ["Kmax", max, SOFT]];
  const isCrowded = max !== null && Math.abs(limit_bytes - max) < top / 16;
  const pause = ["pause", limit_bytes, BAD, isCrowded ? (limit_bytes < max ? -8 : 8) : 0];
  return [...ecn, pause].filter(([, depth]) => depth !== null).map(([text, depth, color, yshift = 0]) => ({
    text, hovertext: show("bytes", depth), font: { size: 10, color }, y: bytes.of(depth), yshift, x: 1, xref: "paper", xanchor: "left", showarrow: false,
  }));
}

const withIncast = () => withTimeline().filter((scheme) => scheme.timeline.incast);
const windowsOf = (scheme) => scheme.timeline.incast.windows;
const busyTimes = (schemes) => schemes.flatMap(windowsOf).filter((it) => it.senders > 0).flatMap((it) => [it.from_ns, it.until_ns]);
const TOO_BRIEF = "The incast was over too soon to be measured.";

// Draws a rate of zero at the `floor` of its axis. Pointing at it shows the true rate.
function onFloor(trace, floor, time) {
  const hovertemplate = hoverOf(time, "Gb/s").replace("%{y", "%{customdata");
  return { ...trace, y: trace.y.map((rate) => (rate === 0 ? floor : rate)), customdata: trace.y, hovertemplate };
}

// A level line for each window, broken where `value` has none.
function stairs(windows, time, value) {
  return {
    x: windows.flatMap((it) => [time.of(it.from_ns), time.of(it.until_ns)]),
    y: windows.flatMap((it) => [value(it), value(it)]),
    mode: "lines",
  };
}

function rateTraces(scheme, time, floor) {
  const { windows, shown_names: names, senders } = scheme.timeline.incast;
  const color = colour(scheme.place);
  const trace = (name, value, line, more) => ({ ...onFloor(stairs(windows, time, value), floor, time), name, line, ...more });
  const hidden = { showlegend: false };
  // Plotly would fill across a gap, so the band is closed to nothing there.
  const band = [
    trace("slowest", (it) => it.spread[0] ?? 0, { color, width: 0 }, hidden),
    trace("range", (it) => it.spread[2] ?? 0, { color, width: 0 }, { fill: "tonexty", fillcolor: faint(scheme.place) }),
  ];
  const each = names.map((name, i) => trace(name, (it) => it.shown[i], { color, width: 1 }, { ...hidden, opacity: 0.6 }));
  return [
    ...band,
    ...(senders === names.length ? each : []),
    trace("median", (it) => it.spread[1], { color, width: 2 }),
    trace("equal share", (it) => it.share, { color: INK, width: 1, dash: "dot" }),
  ];
}

registerPlot("rates", (grid) => {
  const schemes = withIncast();
  const { time, xaxis } = timeAxis(busyTimes(schemes));
  const lineRate = most(schemes.map((scheme) => scheme.timeline.incast.line_rate_gbps));
  const rates = schemes.flatMap(windowsOf).flatMap((it) => [...it.spread, it.share]);
  const yaxis = axis("rate of a sender (Gb/s)", wideRange([...rates, lineRate]));
  const note = ({ timeline: { incast } }) => `${counted(incast.senders, "sender")} to ${incast.host_name}`;
  return panelsOf(grid, schemes, note).map((plot, i) => {
    const annotations = busyTimes([schemes[i]]).length > 0 ? [] : [remark(TOO_BRIEF)];
    return [plot, rateTraces(schemes[i], time, floorOf(yaxis)), { xaxis, yaxis, annotations, shapes: [lineRateRule(lineRate)], legend: SMALL_LEGEND }];
  });
});

registerPlot("fairness", (plot) => {
  const schemes = withIncast();
  const { time, xaxis } = timeAxis(busyTimes(schemes));
  const traces = schemes.map((scheme) => ({
    ...stairs(windowsOf(scheme), time, (it) => it.fairness),
    name: scheme.name,
    line: { color: colour(scheme.place), width: 2 },
    customdata: windowsOf(scheme).flatMap((it) => [it.senders, it.senders]),
    hovertemplate: hoverOf(time, "among %{customdata} senders"),
  }));
  const annotations = traces.some((trace) => trace.y.some((value) => value !== null)) ? [] : [remark(TOO_BRIEF)];
  return [[plot, traces, { xaxis, yaxis: axis("fairness (Jain's index)", { range: [0, 1.05] }), annotations }]];
});

// A marker for each message, or else the median of each bucket in a band from slowest to fastest.
function throughputTraces({ tag, per_stretch: perBucket, stretches: buckets, undelivered, undelivered_count }, rank, color, time) {
  const name = plain(tag || "untagged");
  const common = { name, legendgroup: name, x: buckets.map(([at]) => time.of(at)) };
  const [low, median, high] = [0, 1, 2].map((i) => buckets.map(([, rates]) => rates[i]));
  const edge = { ...common, mode: "lines", line: { color, width: 0 }, showlegend: false };
  const markers = [{ ...common, y: median, mode: "markers", marker: { size: 5, color, symbol: ["circle", "circle-open", "triangle-up-open"][rank] } }];
  const band = [
    { ...edge, y: low },
    { ...edge, y: high, fill: "tonexty", fillcolor: `${color}25` },
    { ...common, name: `${name}, median of ${perBucket}`, y: median, mode: "lines", line: { color, dash: rank < 2 ? "solid" : "dot" } },
  ];
  const lost = { name: `${name}, ${undelivered_count} undelivered`, x: undelivered.at_ns.map(time.of), y: undelivered.values };
  return [...(perBucket > 1 ? band : markers), { ...lost, mode: "markers", marker: { symbol: "x", color: BAD }, cliponaxis: false }];
}

registerPlot("bystanders", (grid) => {
  const schemes = withTimeline();
  const buckets = schemes.flatMap((scheme) => scheme.timeline.bystanders).flatMap((tag) => tag.stretches);
  const { time, xaxis } = timeAxis(buckets.length > 1 ? buckets.map(([at]) => at) : [startOf(schemes), ...schemes.map((scheme) => scheme.timeline.end_ns)]);
  const tags = schemes.flatMap((scheme) => scheme.timeline.bystanders.map(({ tag }) => tag));
  const limits = required("throughput").filter(({ load }) => load === null || tags.includes(load));
  const lines = [...limits.map(requirementRule), ...[data.limits.line_rate_gbps].filter(Boolean).map(lineRateRule)];
  const overall = schemes.flatMap((scheme) => Object.values(scheme.throughput_gbps));
  const yaxis = axis("throughput (Gb/s)", wideRange([...buckets.flatMap(([, rates]) => rates), ...overall, ...lines.map(({ y0 }) => y0)]));
  const note = ({ victim_share, worst_victims_share, throughput_gbps }) => [
    ...Object.entries(throughput_gbps).map(([tag, gbps]) => `${tag || "untagged"} ${show("gigabits_per_second", gbps)}`),
    ...(victim_share === null ? [] : [`victims' share, all flows together, ${show("share", victim_share)}`]),
    ...(worst_victims_share === null ? [] : [`worst victim ${worst_victims_share}`]),
  ].join(", ");
  return panelsOf(grid, schemes, note).map((plot, i) => {
    const { place, timeline, throughput_gbps } = schemes[i];
    const tint = (rank) => (rank > 0 ? SOFT : colour(place));
    const traces = timeline.bystanders.flatMap((tag, rank) => throughputTraces(tag, rank, tint(rank), time));
    const overallTrace = ({ tag }, rank) => ({
      name: `${plain(tag || "untagged")}, overall`,
      x: xaxis.range ?? [0, 1],
      y: [throughput_gbps[tag], throughput_gbps[tag]],
      mode: "lines",
      line: { color: tint(rank), width: 3, dash: "longdash" },
    });
    traces.push(...timeline.bystanders.map(overallTrace));
    const layout = { xaxis: { ...xaxis, title: { ...xaxis.title, text: `start (${time.name})` } }, yaxis, legend: SMALL_LEGEND };
    return [plot, traces.map((trace) => onFloor(trace, floorOf(yaxis), time)), { ...layout, shapes: lines }];
  });
});
