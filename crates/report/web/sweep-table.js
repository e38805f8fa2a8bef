// The table of a sweep's runs, a page at a time.
"use strict";

const ROWS_PER_PAGE = 50;

function bestCell(_, point, isBest) {
  if (!isBest) return "";
  return point.meets ? "★" : point.unsure ? "likeliest" : "nearest miss";
}

const MARKS = { pass: ["good", "✓ pass"], unsure: ["warn", "? unsure"], fail: ["bad", "✗ fail"] };

function requirementsCell({ mark }) {
  if (mark === null) return "";
  const [className, words] = MARKS[mark];
  return element("b", { className }, words);
}

// A server that shows this page says where its runs are.
const runsAt = byId("site")?.dataset.runsAt;
const seedCell = ({ seed, key }) => (runsAt === undefined ? seed : element("a", { href: runsAt + key, title: "Open this run" }, seed));

// A column has a heading, what a run shows in it, and the number by which that sorts. Both are also
// given the run's point, and whether that is among the best.
const columns = [
  { heading: "best point", cell: bestCell, rank: (_, point, isBest) => (isBest ? 0 : point.meets ? 1 : point.unsure ? 2 : 3) },
  ...(hasRequirements ? [{ heading: "requirements", cell: requirementsCell, rank: ({ mark }) => [...Object.keys(MARKS), null].indexOf(mark) }] : []),
  { heading: "scheme", cell: (run) => schemeLabel(run.scheme, data.schemes[run.scheme]), rank: (run) => run.scheme },
  ...data.settings.map(({ key, values }, i) => ({ heading: key, cell: (run) => values[run.values[i]], rank: (run) => run.values[i] })),
  { heading: "seed", cell: seedCell, rank: (run) => Number(run.seed) },
  { heading: "status", cell: (run) => run.trouble ?? "finished", rank: (run) => (run.trouble === null ? 1 : 0) },
  ...data.metrics.map((metric, i) => ({
    heading: titleWithNote(metric),
    cell: (run) => figureText(run, i),
    rank: (run) => number(run.figures[i]) ?? Infinity,
  })),
];
const view = { column: columns[0], direction: 1, page: 0 };

function headingOf(column) {
  const onclick = () => showRuns({ column, direction: view.column === column ? -view.direction : 1, page: 0 });
  const order = view.direction > 0 ? "ascending" : "descending";
  return element("th", { ariaSort: view.column === column ? order : null }, element("button", { onclick }, column.heading));
}

function showRuns(changes) {
  const { column, direction, page } = Object.assign(view, changes);
  const { chosen, front } = selection();
  const rows = (byId("only-best").checked ? [...front] : chosen).flatMap((point) => point.runs.map((run) => [run, point, front.has(point)]));
  rows.sort((a, b) => direction * (column.rank(...a) - column.rank(...b) || 0));
  const [first, end] = [page * ROWS_PER_PAGE, Math.min(rows.length, (page + 1) * ROWS_PER_PAGE)];
  const rowOf = (row) => element("tr", {}, ...columns.map(({ cell }) => element("td", {}, cell(...row))));
  byId("run-headings").replaceChildren(element("tr", {}, ...columns.map(headingOf)));
  byId("run-rows").replaceChildren(...rows.slice(first, end).map(rowOf));
  byId("rows-shown").value = `${Math.min(first + 1, end)}–${end} of ${rows.length.toLocaleString("en")}`;
  byId("previous").disabled = page === 0;
  byId("next").disabled = end === rows.length;
}

byId("only-best").onchange = () => showRuns({ page: 0 });
byId("previous").onclick = () => showRuns({ page: view.page - 1 });
byId("next").onclick = () => showRuns({ page: view.page + 1 });
plotBuilders.unshift(() => (showRuns({ page: 0 }), []));
