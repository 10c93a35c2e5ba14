// Asks the gateway for dashboard.json once a second, and shows it. A password stays in this tab.

import { Chart } from "./chart.js";
import { bytes, decimal, html, percent, plural, short, whole } from "./format.js";

const REFRESH_MILLIS = 1000;
const PATIENCE_MILLIS = 8000;
// The headline figures are means over this many points.
const RECENT_POINTS = 3;
// With more cells than this, each is drawn small.
const ROOMY_CELLS_MAX = 40;
// A meter is drawn as a warning from this fraction of its limit.
const HIGH_FRACTION = 0.9;
// Load is uneven once the busiest cell has this many times the mean of the others,
const UNEVEN_RATIO = 4;
// and serves enough items a second for that to matter.
const UNEVEN_READS_MIN = 5000;
// The errors that are the cluster's doing, rather than a client's.
const FAILURES = ["unknown", "unavailable", "full"];

const byId = (id) => document.getElementById(id);
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const millis = (micros) => (micros == null ? null : micros / 1000);

const fanoutChart = new Chart(byId("fanout-chart"), [
  { field: "hashed", colour: "limit" },
  { field: "waited", colour: "filled" },
  { field: "requests", colour: "moved" },
  { field: "fanout", colour: "gathered", filled: true },
], decimal);
const movesChart = new Chart(byId("moves-chart"), [
  { field: "budget", colour: "limit" },
  { field: "moved", colour: "moved", filled: true },
], short);
const latencyChart = new Chart(byId("latency-chart"), [
  { field: "writeP99", colour: "moved" },
  { field: "p99", colour: "filled" },
  { field: "p50", colour: "gathered", filled: true },
], decimal);
const errorsChart = new Chart(byId("errors-chart"), [
  { field: "errors", colour: "limit" },
  { field: "failures", colour: "down", filled: true },
], whole);
const overloadChart = new Chart(byId("overload-chart"), [
  { field: "hedges", colour: "moved" },
  { field: "waiting", colour: "filled" },
  { field: "refusals", colour: "down", filled: true },
], short);
const limitChart = new Chart(byId("limit-chart"), [{ field: "limit", colour: "gathered", filled: true }], decimal);

let secondsShown = 180;
let points = [];

// What happened between two points of the gateway's running totals.
function between(earlier, later) {
  const change = (field) => later[field] - earlier[field];
  const perQuery = (field) => (change("queries") > 0 ? change(field) / change("queries") : null);
  const perSecond = (field) => (1000 * change(field)) / Math.max(1, change("unix_millis"));
  const hasTries = change("tries") > 0;
  return {
    fanout: perQuery("fanout"),
    hashed: perQuery("hashed_fanout"),
    bundles: perQuery("bundle_visits"),
    waited: hasTries ? change("servers_waited_for") / change("tries") : null,
    requests: hasTries ? change("requests") / Math.max(1, change("answers")) : null,
    p50: millis(later.query_latency?.p50_micros),
    p99: millis(later.query_latency?.p99_micros),
    writeP99: millis(later.write_latency?.p99_micros),
    queries: perSecond("queries"),
    errors: perSecond("errors"),
    failures: sum(FAILURES.map(perSecond)),
    refusals: perSecond("refusals"),
    hedges: perSecond("hedges"),
    waiting: later.queries_waiting,
    limit: later.in_flight_limit_bytes / 2 ** 20,
    writes: perSecond("writes"),
    moved: later.moves_last_minute,
    budget: later.move_budget,
  };
}

function showCharts() {
  for (const button of byId("spans").children) {
    button.setAttribute("aria-pressed", Number(button.dataset.seconds) === secondsShown);
  }
  const charts = [fanoutChart, movesChart, latencyChart, errorsChart, overloadChart, limitChart];
  for (const chart of charts) chart.show(points, secondsShown);
}

function showFigure(name, figure, note) {
  byId(`${name}-figure`).querySelector("strong").textContent = figure;
  byId(`${name}-figure`).querySelector("p").textContent = note;
}

function describeFanout({ fanout, hashed, bundles }) {
  if (fanout == null) return "no queries just now";
  const gain = hashed / fanout;
  const comparison = fanout > 0 && gain >= 1.1 ? ` · ${gain.toFixed(1)}× as many` : "";
  const bundled = bundles >= 0.05 ? ` · ${decimal(bundles)} with bundles` : "";
  return `hashing: ${decimal(hashed)}${comparison}${bundled}`;
}

function describeMoves(status) {
  const total = `${short(status.moves)} in all`;
  if (!status.coordinator.up) return "the coordinator isn't answering";
  if (status.moves_paused) return `paused · ${total}`;
  if (status.placement === "hash") return `hash placement · ${total}`;
  return `${percent((status.moves_last_minute + status.copy_permits_last_minute) / (status.move_budget || 1))} of the budget · ${total}`;
}

function describePrice({ move_price: price, move_price_setting: setting, measured_costs: costs, scarcity_price: scarcity }) {
  if (price == null) return "the coordinator isn't answering";
  if (scarcity > price) return `the budget is short: a move must save ${whole(scarcity)}`;
  if (setting !== "auto") return costs ? `fixed · measured: ${decimal(costs.price_visits)}` : "fixed";
  if (!costs) return "too few reads so far to measure it";
  return `CPU: a move ${whole(costs.move_micros)} µs · a visit ${whole(costs.visit_micros)} µs`;
}

function describeSavings({ visits_per_second: visits, placement }) {
  if (visits == null) return "the coordinator isn't answering";
  if (placement === "hash") return "hash placement";
  if (visits.if_hashed < 1) return "no queries just now";
  const net = visits.net_saved < 0 ? "a loss" : `${percent(visits.net_saved / visits.if_hashed)} of hashing's`;
  return `${net} · moves cost ${short(Math.round(visits.spent_on_moves))}`;
}

function showFigures(status, recent) {
  showFigure("fanout", decimal(recent.fanout), describeFanout(recent));
  showFigure("waited", decimal(recent.waited), "with those that get no keys");
  showFigure("requests", decimal(recent.requests), "with repeats, pings and failures");
  showFigure("queries", whole(recent.queries), `${short(Math.round(recent.writes))} writes a second`);
  const [p99, p50] = [recent.p99, recent.p50].map((latency) => `${decimal(latency)} ms`);
  showFigure("latency", ...(recent.p99 == null ? [decimal(null), "no queries just now"] : [p99, `p50: ${p50}`]));
  showFigure("moves", whole(status.moves_last_minute), describeMoves(status));
  showFigure("price", decimal(status.move_price), describePrice(status));
  showFigure("saved", whole(status.visits_per_second?.net_saved), describeSavings(status));
  const { servers, cells } = status;
  const up = servers.filter((server) => server.up).length;
  const spares = servers.filter((server) => server.cell == null).length;
  showFigure("servers", `${up} / ${servers.length}`, `${plural(cells.length, "cell")} · ${plural(spares, "spare")}`);
}

function showFailures(earlier, later) {
  const counts = FAILURES.map((word) => [word, later[word] - earlier[word]]).filter(([, count]) => count > 0);
  const total = sum(counts.map(([, count]) => count));
  const others = plural(Math.max(0, later.errors - earlier.errors - total), "other error");
  const words = counts.map(([word, count]) => `${short(count)} ${word.toUpperCase()}`);
  showFigure("errors", whole(total), [...words, others].join(" · "));
  byId("errors-figure").classList.toggle("down", total > 0);
}

function showUnevenLoad({ cells, placement, read_limit_setting: limit }) {
  const known = cells.filter((cell) => cell.stage === "active" && cell.reads_per_second != null);
  const [busiest, ...others] = known.sort((one, other) => other.reads_per_second - one.reads_per_second);
  const reads = busiest?.reads_per_second ?? 0;
  const mean = sum(others.map((cell) => cell.reads_per_second)) / others.length;
  byId("uneven").hidden = !(reads >= UNEVEN_READS_MIN && reads >= UNEVEN_RATIO * mean);
  const remedy = limit === "auto" ? "it will shed read groups" : "a lower read limit spreads its load";
  const advice = placement === "hash" ? "" : ` If its servers are short of CPU, ${remedy}.`;
  byId("uneven").textContent = `Uneven load: cell ${busiest?.id} serves ${short(Math.round(reads))} items a second, ` +
    `and the others ${short(Math.round(mean))} on average.${advice}`;
}

function showHeldBack({ held_back: limits }) {
  byId("held-back").hidden = limits.length === 0;
  byId("held-back").replaceChildren(...limits.flatMap(({ limit, reason, command }) =>
    [`The ${limit} holds the gain back: ${reason}. To raise it: `, html("code", {}, command), " "]));
}

function showHealth(health, text) {
  Object.assign(byId("health"), { className: `pill ${health}`, textContent: text });
}

function judge({ cells, coordinator, servers }) {
  const count = (health) => cells.filter((cell) => cell.health === health).length;
  const silent = servers.filter((server) => !server.up).length;
  if (count("down") > 0) return ["down", `${plural(count("down"), "cell")} down`];
  if (count("degraded") > 0) return ["degraded", `${plural(count("degraded"), "cell")} degraded`];
  if (!coordinator.up) return ["degraded", "No coordinator: moves wait"];
  if (silent > 0) return ["degraded", `${plural(silent, "spare")} down`];
  return ["healthy", "All cells healthy"];
}

function meter(colour, fraction, text) {
  const level = html("i", {});
  level.style.width = `${Math.min(100, fraction * 100)}%`;
  const bar = html("div", { class: "bar" }, level);
  return html("div", { class: `meter ${colour}` }, bar, html("output", {}, text));
}

function serverDot(server, cell) {
  const role = server.id === cell.leader ? "leader" : "follower";
  const state = !server.up ? "down" : server.ready ? role : "behind";
  return html("span", { class: `dot ${state}`, title: `server ${server.id} at ${server.address}: ${state}` });
}

// Load is drawn against the read limit, or else against the busiest cell.
function showCells({ cells, servers, read_limit: readLimit, capacity }) {
  const serverById = new Map(servers.map((server) => [server.id, server]));
  const busiest = Math.max(1, ...cells.map((cell) => cell.reads_per_second ?? 0));
  const card = (cell) => {
    const fill = cell.bytes / cell.capacity;
    const load = (cell.reads_per_second ?? 0) / (readLimit ? 3 * readLimit : busiest);
    const reads = cell.reads_per_second == null ? short(null) : short(Math.round(cell.reads_per_second));
    const title = `Cell ${cell.id}, ${cell.stage} and ${cell.health}: ${plural(cell.items, "item")}, ` +
      `${bytes(cell.bytes)} of ${bytes(cell.capacity)}, ${reads} items read a second` +
      (cell.utilization == null ? "" : `, ${percent(cell.utilization)} busy`);
    const stage = cell.stage === "active" ? [] : [html("small", {}, cell.stage)];
    const name = html("b", {}, html("span", { class: "word" }, "Cell "), cell.id, ...stage);
    const isBusy = cell.utilization >= HIGH_FRACTION || (readLimit && load >= HIGH_FRACTION);
    return html("div", { class: `cell ${cell.health}`, title },
      html("h3", {}, name, ...cell.servers.map((id) => serverDot(serverById.get(id), cell))),
      meter(fill >= HIGH_FRACTION ? "high" : "filled", fill, percent(fill)),
      meter(isBusy ? "high" : "loaded", load, `${reads}/s`));
  };
  byId("cells").classList.toggle("dense", cells.length > ROOMY_CELLS_MAX);
  byId("cells").replaceChildren(...cells.map(card));
  const items = short(sum(cells.map((cell) => cell.items)));
  byId("cells-note").textContent = `${items} items · room for ${bytes(capacity)} in each`;
}

function showShared(shared) {
  const row = ({ key, share }) =>
    html("li", {}, html("code", { title: key }, key), meter("gathered", share / shared[0].share, percent(share)));
  byId("shared").replaceChildren(...shared.map(row));
}

function show({ cluster, gateway, version, status, history, shared }) {
  const last = history.at(-1);
  points = history.slice(1).map((point, before) =>
    ({ age: (last.unix_millis - point.unix_millis) / 1000, ...between(history[before], point) }));
  byId("where").textContent = `cluster ${cluster} · gateway ${gateway} · v${version}`;
  showHealth(...judge(status));
  showFigures(status, between(history.at(-1 - RECENT_POINTS) ?? history[0], last));
  showFailures(history.at(-61) ?? history[0], last);
  showHeldBack(status);
  showUnevenLoad(status);
  showCharts();
  showCells(status);
  showShared(shared);
}

// Returns whether to go on asking, which is not so while a password is awaited.
async function refresh() {
  const password = sessionStorage.getItem("password");
  // A header is bytes, so the password goes as UTF-8, as it is in its file.
  const token = password && String.fromCharCode(...new TextEncoder().encode(password));
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  const response = await fetch("dashboard.json", { headers, signal }).catch(() => null);
  const data = response?.ok && await response.json().catch(() => null);
  const refused = response?.status === 401;
  byId("login").hidden = !refused;
  byId("main").classList.toggle("stale", !data);
  if (refused) {
    byId("main").hidden = true;
    byId("login-error").textContent = token ? "That isn't the password." : "";
    showHealth("", "Locked");
  } else if (data) {
    byId("main").hidden = false;
    show(data);
  } else {
    showHealth("down", response ? "The gateway can't reach its cluster" : "The gateway isn't answering");
  }
  return !refused;
}

async function follow() {
  let again = true;
  try {
    // A hidden tab asks for nothing, so that the gateway leaves the servers alone.
    again = document.hidden || await refresh();
  } finally {
    if (again) setTimeout(follow, REFRESH_MILLIS);
  }
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("password", byId("password").value);
  byId("login").hidden = true;
  follow();
};
byId("spans").onclick = ({ target }) => {
  secondsShown = Number(target.dataset.seconds ?? secondsShown);
  showCharts();
};
showCharts();
follow();
