import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const { media, pages, unsavedURL } = JSON.parse(process.env.INPUTS);
const browser = await chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--autoplay-policy=no-user-gesture-required"],
});
after(() => browser.close());
const page = await browser.newPage({ ignoreHTTPSErrors: true });

for (const [name, url] of Object.entries(media)) {
  test(`${name} plays`, async () => {
    await page.goto(url);
    await page.waitForFunction(() => document.querySelector("video").currentTime > 0);
  });
}

for (const [type, url] of Object.entries(pages)) {
  test(`a page of type "${type}" runs no script`, async () => {
    await page.goto(url);
    const state = await page.evaluate(() => [document.querySelectorAll("script").length, document.documentElement.hasAttribute("ran")]);
    assert.deepEqual(state, [1, false]);
  });
}

test("a page cannot borrow the gateway's token", async (t) => {
  const site = createServer((_, response) => response.end("page")).listen(0, "127.0.0.1");
  t.after(() => site.close());
  await once(site, "listening");
  await page.goto(`http://127.0.0.1:${site.address().port}/`);
  const response = page.waitForResponse(unsavedURL);
  await page.evaluate((url) => fetch(url, { method: "POST", body: "x", mode: "no-cors", referrerPolicy: "no-referrer" }), unsavedURL);
  assert.equal((await response).status(), 401);
});
