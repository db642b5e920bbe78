// Usage: node upload.js PAGE_URL GATEWAY_URL. The two have different origins.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { chromium } from "playwright-core";

const [pageUrl, gateway] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: execSync("command -v chromium").toString().trim() });

// Runs in the page. It returns after the first chunk, or after it has resumed the upload that localStorage has.
async function uploadVideo({ gateway, isResumption }) {
  const content = Uint8Array.from({ length: 5_000_000 }, (_, index) => index % 251);
  const file = new File([content], "video.mp4", { type: "video/mp4", lastModified: 1 });
  const { promise, resolve, reject } = Promise.withResolvers();
  const methods = [];
  const upload = new tus.Upload(file, {
    endpoint: `${gateway}/files/`,
    chunkSize: 2_000_000,
    metadata: { filename: file.name, filetype: file.type },
    headers: { Authorization: "Bearer unused" },
    onBeforeRequest: (request) => void methods.push(request.getMethod()),
    onChunkComplete: () => isResumption || upload.abort().then(resolve),
    onSuccess: resolve,
    onError: reject,
  });
  if (isResumption) upload.resumeFromPreviousUpload((await upload.findPreviousUploads())[0]);
  upload.start();
  const result = await promise;
  if (!isResumption) return { methods };
  const saved = await (await fetch(`${gateway}/${result.lastResponse.getHeader("Smalti-File-Id")}`)).bytes();
  return { methods, isIntact: saved.length === content.length && saved.every((value, index) => value === content[index]) };
}

try {
  const page = await browser.newPage();
  for (const [isResumption, expected] of [
    [false, { methods: ["POST", "PATCH"] }],
    [true, { methods: ["HEAD", "PATCH", "PATCH"], isIntact: true }],
  ]) {
    await page.goto(pageUrl);
    await page.addScriptTag({ path: new URL("node_modules/tus-js-client/dist/tus.js", import.meta.url).pathname });
    assert.deepEqual(await page.evaluate(uploadVideo, { gateway, isResumption }), expected);
  }
} finally {
  await browser.close();
}
