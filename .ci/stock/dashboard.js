// Usage: node dashboard.js CHROMIUM URL PASSWORD_FILE SERVER_PID SCREENSHOT_FOLDER
//
// Opens the dashboard of a cluster of three cells under load, logs in, and then kills a server.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const [executablePath, url, passwordFile, serverPid, folder] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(120_000);
const complaints = [];
page.on("pageerror", (error) => complaints.push(error.message));
page.on("console", (message) => /401/.test(message.text()) || complaints.push(message.text()));
page.on("request", (request) => request.url().startsWith(url) || complaints.push(request.url()));

const sees = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
const photograph = (name) => page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
async function logIn(password) {
  await page.fill("#password", password);
  await page.click("#login button");
}

await page.goto(url);
await logIn("wrong");
await sees("#login-error", "isn't the password");
await photograph("locked");
await logIn(readFileSync(passwordFile, "utf8").trim());

await sees("#health", "All cells healthy");
await sees("#fanout-figure p", /hashing: \d/);
await sees("#waited-figure strong", /^[1-9]/);
await sees("#requests-figure strong", /^[1-9]/);
await sees("#moves-figure strong", /^[1-9]/);
for (const curve of ["fanout-chart .gathered", "fanout-chart .limit", "fanout-chart .filled", "fanout-chart .moved",
  "moves-chart .moved", "moves-chart .limit", "latency-chart .filled", "errors-chart .down"]) {
  await sees(`#${curve}.curve`);
}
await sees("#latency-figure strong", /\d ms$/);
await sees("#errors-figure p", /[1-9]\d* other errors/);
assert.equal(await page.locator(".cell").count(), 3);
// The key that every query reads looks like markup, and must be shown as text.
await sees("#shared li:first-child code", "<b>banner</b>");
await page.click("text=1 min");
await page.hover("#fanout-chart");
await sees("#fanout-chart .cursor");
await photograph("light");

// How busy a cell gets depends on the machine, so the figures that must bring a warning are made up.
for (const [reads, state] of [[[90_000, 1000, 3000], "visible"], [[90_000, 50_000, 30_000], "hidden"]]) {
  await page.route("**/dashboard.json", async (route) => {
    const json = await (await route.fetch()).json();
    json.status.cells.forEach((cell, number) => { cell.reads_per_second = reads[number]; });
    await route.fulfill({ json });
  });
  await page.locator("#uneven", { hasText: "cell 0 serves 90K items" }).waitFor({ state });
  await photograph(`uneven-${state}`);
  await page.unrouteAll({ behavior: "wait" });
}

process.kill(Number(serverPid), "SIGKILL");
await sees("#health", "1 cell degraded");
await sees(".cell.degraded .dot.down");
await sees("#servers-figure strong", "8 / 9");
await page.emulateMedia({ colorScheme: "dark" });
await photograph("dark");

await page.setViewportSize({ width: 390, height: 800 });
await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
await photograph("phone");

await browser.close();
assert.deepEqual(complaints, []);
