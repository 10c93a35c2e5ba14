// Numbers as people read them, and elements without markup. Keys are never parsed as HTML.

const NOTHING = "–";
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const short = (number) => (number == null ? NOTHING : compact.format(number));
export const whole = (number) => (number == null ? NOTHING : Math.round(number).toLocaleString("en"));
export const decimal = (number) => (number == null ? NOTHING : number.toFixed(number < 10 ? 2 : 1));
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

export function percent(fraction) {
  return fraction > 0 && fraction < 0.005 ? "<1%" : `${Math.round(fraction * 100)}%`;
}

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${Number((count / 1024 ** power).toFixed(1))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

const maker = (namespace) => (name, attributes, ...children) => {
  const element = document.createElementNS(namespace, name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.append(...children);
  return element;
};

export const html = maker("http://www.w3.org/1999/xhtml");
export const svg = maker("http://www.w3.org/2000/svg");
