// A line chart over the last few minutes. Each line shows its latest value, or the one pointed at.

import { short, svg } from "./format.js";

const MARGIN = { left: 38, right: 46, top: 10, bottom: 22 };

// A round step that cuts 0..highest into about four parts.
function gridStep(highest) {
  const power = 10 ** Math.floor(Math.log10(highest / 4));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => highest / step <= 5);
}

function ago(seconds) {
  if (seconds === 0) return "now";
  return seconds % 60 === 0 ? `${seconds / 60} min ago` : `${seconds} s ago`;
}

// The stretches of points that have a value. A line breaks where there is none.
function stretches(points, field) {
  const found = [[]];
  for (const point of points) {
    if (point[field] == null) found.push([]);
    else found.at(-1).push(point);
  }
  return found.filter((stretch) => stretch.length > 0);
}

export class Chart {
  // Each of `lines` is { field, colour, filled }. `format` writes a value.
  constructor(container, lines, format) {
    Object.assign(this, { container, lines, format, points: [], seconds: 60, pointer: null });
    const point = (pointer) => Object.assign(this, { pointer }).draw();
    container.onpointermove = (event) => point(event.clientX - container.getBoundingClientRect().left);
    container.onpointerleave = () => point(null);
    new ResizeObserver(() => this.draw()).observe(container);
  }

  // Each point has an `age` in seconds, and the lines' fields.
  show(points, seconds) {
    Object.assign(this, { points: points.filter((point) => point.age <= seconds), seconds }).draw();
  }

  draw() {
    const right = this.container.clientWidth - MARGIN.right;
    const bottom = this.container.clientHeight - MARGIN.bottom;
    const values = this.points.flatMap((point) => this.lines.map(({ field }) => point[field] ?? 0));
    const highest = Math.max(2, ...values) * 1.03;
    const step = gridStep(highest);
    const top = Math.ceil(highest / step) * step;
    this.x = (age) => right - (age / this.seconds) * (right - MARGIN.left);
    this.y = (value) => bottom - (value / top) * (bottom - MARGIN.top);
    const lines = this.lines.flatMap((line) => this.line(line));
    const label = this.container.parentElement.querySelector("h2").textContent;
    const parts = [...this.axes(step, top), ...lines, ...this.readings()];
    this.container.replaceChildren(svg("svg", { role: "img", "aria-label": label }, ...parts));
  }

  *axes(step, top) {
    for (let value = 0; value < top + step / 2; value += step) {
      const y = this.y(value);
      yield svg("line", { class: "grid", x1: MARGIN.left, x2: this.x(0), y1: y, y2: y });
      yield svg("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, short(value));
    }
    const parts = this.seconds % 180 === 0 || this.seconds < 180 ? 3 : 2;
    for (let age = 0; age <= this.seconds; age += this.seconds / parts) {
      yield svg("text", { x: this.x(age), y: this.y(0) + 19, "text-anchor": "middle" }, ago(age));
    }
  }

  line({ field, colour, filled }) {
    return stretches(this.points, field).flatMap((stretch) => {
      const path = `M${stretch.map((point) => `${this.x(point.age)},${this.y(point[field])}`).join("L")}`;
      const curve = svg("path", { class: `curve ${colour}`, d: `${path}h0` });
      const closed = `${path}V${this.y(0)}H${this.x(stretch[0].age)}Z`;
      return filled ? [svg("path", { class: `area ${colour}`, d: closed }), curve] : [curve];
    });
  }

  *readings() {
    const distance = (point) => Math.abs(this.x(point.age) - (this.pointer ?? this.x(0)));
    const [point] = [...this.points].sort((one, other) => distance(one) - distance(other));
    if (!point) return;
    const x = this.x(point.age);
    if (this.pointer != null) {
      yield svg("line", { class: "cursor", x1: x, x2: x, y1: MARGIN.top, y2: this.y(0) });
    }
    const shown = this.lines.filter(({ field }) => point[field] != null);
    let labelY = -Infinity;
    for (const { field, colour } of shown.sort((one, other) => point[other.field] - point[one.field])) {
      const y = this.y(point[field]);
      labelY = Math.max(y + 4, labelY + 14);
      yield svg("circle", { class: colour, cx: x, cy: y, r: 4.5 });
      yield svg("text", { class: `reading ${colour}`, x: x + 9, y: labelY }, this.format(point[field]));
    }
  }
}
