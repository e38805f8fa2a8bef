// The controls of the fabric's picture: the scheme, the time slider, and the plot under them.
"use strict";

const FRAME_MS = 140;

class Player {
  constructor() {
    [this.slider, this.choice, this.plot] = ["frame", "filmed", "paused-ports"].map(byId);
    this.slider.oninput = () => this.showFrame(this.slider.valueAsNumber);
    this.choice.onchange = () => this.jump(this.choice.value, this.time);
    byId("play").onclick = () => (this.timer ? this.stop() : this.play());
    for (const button of document.querySelectorAll("[data-scheme]")) {
      button.onclick = () => {
        this.jump(button.dataset.scheme, Number(button.dataset.at));
        byId("about-fabric").scrollIntoView();
        if (!this.timer) this.play();
      };
    }
    this.load(this.choice.value);
    this.showFrame(this.initialFrame());
  }

  load(schemeIndex) {
    this.choice.value = schemeIndex;
    this.timeline = data.schemes[schemeIndex].timeline;
    this.boundaries = this.timeline.film.cuts_ns;
    this.picture = new FabricPicture(byId("picture"), this.timeline);
    this.slider.max = this.boundaries.length - 2;
    const link = ({ kind, from_ns, text }) =>
      element("button", { title: text, onclick: () => this.seek(from_ns) }, `${kind} at ${show("nanoseconds", from_ns)}`);
    byId("incidents").replaceChildren(...this.timeline.incidents.map(link));
    this.drawPlot();
  }

  // The first deadlock, or else the frame in which pauses have spread the furthest.
  initialFrame() {
    const deadlock = this.timeline.incidents.find((incident) => incident.kind === "deadlock");
    if (deadlock) return this.frameAt(deadlock.from_ns);
    const { pauses, depths } = this.timeline.film;
    const levelSeries = pauses.length > 0 ? pauses.map(([, , levels]) => levels) : depths;
    const totals = this.boundaries.slice(1).map((_, frame) => levelSeries.reduce((sum, levels) => sum + levelAt(levels, frame), 0));
    return totals.indexOf(most(totals));
  }

  frameAt(time) {
    return Math.max(0, Math.min(this.boundaries.length - 2, this.boundaries.findLastIndex((boundary) => boundary <= time)));
  }

  jump(schemeIndex, time) {
    this.load(schemeIndex);
    this.seek(time);
  }

  seek(time) {
    this.showFrame(this.frameAt(time));
    this.time = time;
  }

  showFrame(frame) {
    const [from, until] = this.boundaries.slice(frame);
    [this.slider.value, this.time] = [frame, from];
    const scale = scaleFor("nanoseconds", [until]);
    const digits = Math.max(0, 1 - Math.floor(Math.log10(scale.of(until - from))));
    byId("now").value = this.slider.ariaValueText = `${scale.of(from).toFixed(digits)} to ${scale.of(until).toFixed(digits)} ${scale.name}`;
    byId("happening").replaceChildren(...this.picture.draw(frame).map(({ text }) => element("li", {}, text)));
    const [x0, x1] = [from, until].map(this.scale.of);
    const cursor = { type: "rect", yref: "paper", y0: 0, y1: 1, x0, x1, fillcolor: `${INK}20`, line: { color: INK, width: 1 } };
    Plotly.relayout(this.plot, { shapes: [cursor] });
  }

  play() {
    if (this.slider.value === this.slider.max) this.showFrame(0);
    const step = () => (this.slider.value === this.slider.max ? this.stop() : this.showFrame(this.slider.valueAsNumber + 1));
    this.timer = setInterval(step, FRAME_MS);
    byId("play").textContent = "Stop";
  }

  stop() {
    this.timer = clearInterval(this.timer);
    byId("play").textContent = "Play";
  }

  // A strip for each tier, stacked as in the picture.
  drawPlot() {
    const { paused_ports: tiers, start_ns, end_ns } = this.timeline;
    const { time, xaxis } = timeAxis([start_ns, end_ns], tiers.map(([, series]) => series));
    const schemeIndex = this.choice.value;
    const layout = { xaxis, yaxis: { visible: false }, showlegend: false, hovermode: "x", margin: { ...LAYOUT.margin, l: 120, t: 20 } };
    const label = (text, y, more) => ({ text, y, x: 0, xshift: -120, xref: "paper", yref: "paper", xanchor: "left", showarrow: false, ...more });
    layout.annotations = [tiers.length > 0 ? label("paused (ports)", 1, { yanchor: "bottom", font: { color: SOFT } }) : remark("No port was ever paused.")];
    const traces = tiers.map(([name, { at_ns, values }], row) => {
      const [number, domain] = [row > 0 ? row + 1 : "", [row, row + 0.85].map((edge) => edge / tiers.length)];
      const top = Math.max(1, most(values));
      layout[`yaxis${number}`] = axis("", { domain, range: [0, top], tickvals: [top], tickfont: { size: 10 }, fixedrange: true });
      layout.annotations.push(label(name, (row + 0.4) / tiers.length, { yanchor: "middle" }));
      const look = { mode: "lines", line: { color: colour(schemeIndex), shape: "hv", width: 1 }, fill: "tozeroy", fillcolor: faint(schemeIndex) };
      return { name, x: at_ns.map(time.of), y: values, yaxis: `y${number}`, hovertemplate: hoverOf(time, "ports"), ...look };
    });
    this.scale = time;
    Plotly.newPlot(this.plot, traces, structuredClone({ ...LAYOUT, ...layout }), CONFIG);
    this.plot.on("plotly_click", ({ points }) => this.seek(points[0].x / time.of(1)));
  }
}

if (byId("picture")) new Player();
