import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { PAGE_URL, TOKEN, DEAD_METADATA_NODE, DEAD_VOLUME_SERVER, SCREENSHOT_DIRECTORY } = process.env;
const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim(), args: ["--disable-quic"] });
after(() => browser.close());

async function openPage(options = {}) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1250, height: 1000 }, ...options });
  page.on("pageerror", assert.ifError);
  await page.goto(PAGE_URL);
  return page;
}

async function signIn(page, token) {
  await page.getByLabel("Monitor token").fill(token);
  await page.keyboard.press("Enter");
}

// Opens the page on the cluster's own overview, with its servers multiplied to 600.
async function openLargeCluster(options) {
  const page = await openPage(options);
  const response = page.waitForResponse((candidate) => candidate.url().endsWith("/overview") && candidate.ok());
  await signIn(page, TOKEN);
  const overview = await (await response).json();
  const [template] = overview.storage.servers;
  overview.storage.servers = Array.from({ length: 600 }, (_, index) => {
    const id = index + 1;
    const hasFailedDisk = id === 417;
    overview.serverStates[id] = hasFailedDisk ? { level: "failing", summary: "1 disk failed" } : { level: "ok", summary: "ready" };
    const disk = { ...template.disks[0], capacityBytes: String(4e12), freeBytes: String(id === 250 ? 12e10 : 1e12 + ((id * 37) % 100) * 2e10) };
    const disks = Array.from({ length: 12 }, (_, number) => ({ ...disk, path: `/mnt/disk${number}`, reason: hasFailedDisk && number === 3 ? "<b>input/output error</b>" : "" }));
    return { ...template, id, reachable: true, location: { address: `v${id}:9400` }, rack: `rack${(index % 30) + 1}`, disks };
  });
  await page.route("**/cluster/overview", (route) => route.fulfill({ json: overview }));
  await page.getByText("600 of 600 shown").waitFor();
  return page;
}

const listAddresses = (page) => page.locator("#server-rows td:first-child").allTextContents();

test("a first visit asks for a token, and reports no failure", async () => {
  const page = await openPage();
  await page.getByRole("heading", { name: "Sign in" }).waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /No status|refused|missing token/);
  await signIn(page, "“wrong”");
  await page.getByText("The token was refused").waitFor();
  await signIn(page, ` Bearer “${TOKEN}” `);
  await page.locator("#content").waitFor();
  assert.equal(await page.locator("#login").isVisible(), false);
});

test("the page answers the two questions, and names the failed nodes", async () => {
  const page = await openPage();
  await signIn(page, TOKEN);
  await page.getByText(`Metadata nodes that do not answer: ${DEAD_METADATA_NODE}`).waitFor();
  assert.match(await page.locator("#verdicts").innerText(), /Uploads\s+working\s+Reads\s+working\s+Data\s+degraded: \d+ volumes? with two copies/);
  assert.match(await page.locator("#server-rows tr").first().innerText(), new RegExp(`${DEAD_VOLUME_SERVER}\\s+unreachable\\s+\\d+%`));
  assert.match(await page.locator("#racks").innerText(), /rack\d\s+1 unreachable\s+1 of 2/);
  await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/status-page.png`, fullPage: true });

  await page.route("**/cluster/overview", (route) => route.abort());
  await page.getByText("No status from").waitFor();
});

test("600 servers can be searched and sorted by keyboard", async () => {
  const page = await openLargeCluster();
  assert.deepEqual((await listAddresses(page)).slice(0, 3), ["v417:9400", "v1:9400", "v2:9400"]);
  assert.equal(await page.getByText("/mnt/disk3: <b>input/output error</b>").count(), 1);

  await page.getByRole("searchbox").focus();
  await page.keyboard.type("RACK27 v41");
  assert.deepEqual(await listAddresses(page), ["v417:9400"]);
  await page.getByRole("searchbox").clear();

  for (let count = 0; count < 4; count++) await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  for (let count = 0; count < 2; count++) await page.waitForResponse("**/cluster/overview");
  await page.keyboard.press("Enter");
  assert.equal(await page.locator("th[aria-sort=descending]").innerText(), "Full");
  assert.match(await page.locator("#server-rows tr").first().innerText(), /v250:9400\s+ready\s+97%/);
});

test("a phone shows address, state and percent full without scrolling sideways", async () => {
  const page = await openLargeCluster({ viewport: { width: 375, height: 740 }, isMobile: true, hasTouch: true });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 375);
  const box = await page.getByRole("button", { name: "Full" }).boundingBox();
  assert.ok(box.x + box.width <= 375, `the column ends at ${box.x + box.width}`);
  await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/status-page-phone.png`, fullPage: true });
});

test("a zone sums up its racks, and shows their maintenance", async () => {
  const page = await openPage();
  const response = page.waitForResponse((candidate) => candidate.url().endsWith("/overview") && candidate.ok());
  await signIn(page, TOKEN);
  const overview = await (await response).json();
  const rack = { ...overview.racks[0], zone: "<i>east</i>", readyCount: 20, unreachableCount: 0 };
  overview.racks = [rack, { ...rack, rack: "rack2", readyCount: 0, maintenanceCount: 20, maintenanceEndUnix: 1800000000 }];
  overview.warnings = ["Zone east has 3 of the 5 metadata nodes"];
  await page.route("**/cluster/overview", (route) => route.fulfill({ json: overview }));
  await page.getByText(overview.warnings[0]).waitFor();
  assert.match(await page.locator("#racks tr").nth(1).innerText(), /^<i>east<\/i>\s+20 in maintenance until 2027-01-15T08:00:00Z\s+20 of 40/);
});

test("figures that the node lacks are shown as unknown", async () => {
  const page = await openPage();
  const response = page.waitForResponse((candidate) => candidate.url().endsWith("/overview") && candidate.ok());
  await signIn(page, TOKEN);
  const overview = await (await response).json();
  Object.assign(overview.storage, { freeBytes: "0", unavailableCopyCount: undefined });
  await page.route("**/cluster/overview", (route) => route.fulfill({ json: overview }));
  await page.getByText("? copies to repair").waitFor();
  overview.isCurrent = false;
  await page.getByText("last known").first().waitFor();
  assert.match(await page.locator("#totals").innerText(), /Free\s+\?/);
});

// Opens the page on the cluster's own overview, after changeOverview has edited it.
async function openChangedOverview(changeOverview) {
  const page = await openPage();
  const response = page.waitForResponse((candidate) => candidate.url().endsWith("/overview") && candidate.ok());
  await signIn(page, TOKEN);
  const overview = await (await response).json();
  changeOverview(overview);
  await page.route("**/cluster/overview", (route) => route.fulfill({ json: overview }));
  return { page, overview };
}

test("the overall verdict follows the problems, like status --check", async () => {
  const { page, overview } = await openChangedOverview((changed) => {
    changed.data = changed.reads = changed.uploads = { level: "ok", summary: "working" };
    changed.problems = [];
  });
  await page.getByText("The cluster is healthy").waitFor();
  overview.problems = ["No index node is ready"];
  await page.getByText("The cluster is NOT HEALTHY").waitFor();
});

test("tolerances count unavailable volumes, and are marked when stale; no tile is clipped", async () => {
  const { page, overview } = await openChangedOverview(({ storage }) => {
    Object.assign(storage.encoding, { encodedVolumeCount: "3", volumeCountsByTolerance: ["0", "0", "2"] });
    storage.redundancy.noCopyVolumeCount = "1";
    storage.reclaim = { erasedBeforeUnixMilli: "1800000000000", overdueDiskCount: 0, absentDiskCount: 0 };
  });
  await page.getByText("1 unavailable, 2 survive 2").waitFor();
  assert.match(await page.locator("#totals").innerText(), /Failures survived\s+0/);
  assert.equal(await page.locator("#totals .tile").evaluateAll((tiles) => tiles.filter((tile) => tile.scrollWidth > tile.clientWidth).length), 0);
  overview.isCurrent = false;
  await page.getByText("last known: 1 unavailable").waitFor();
});

test("a zone shows its usable space, and the range of the ends of its maintenances", async () => {
  const { page } = await openChangedOverview((changed) => {
    const rack = { ...changed.racks[0], zone: "east", readyCount: 0, unreachableCount: 0, maintenanceCount: 1, zoneUsableBytes: 1024, usableBytes: 2048, freeBytes: 4096 };
    changed.racks = [1800000000, 1800003600].map((endUnix) => ({ ...rack, maintenanceEndUnix: endUnix, lastMaintenanceEndUnix: endUnix }));
  });
  await page.getByText("2 in maintenance, ending from 2027-01-15T08:00:00Z to 2027-01-15T09:00:00Z").waitFor();
  assert.match(await page.locator("#racks tr").nth(1).innerText(), /0 of 2\s+2\.0 KiB/);
});
