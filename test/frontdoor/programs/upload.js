// Usage: upload.js GATEWAY_URL SIZE WORKER_COUNT INTERVAL_MS. See clients_linux_test.go.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const gateway = process.argv[2];
const [size, workerCount, interval] = process.argv.slice(3).map(Number);
const content = randomBytes(size);

async function uploadFile(body, token) {
  const { url, fid, auth } = await (await fetch(`${gateway}/dir/assign`)).json();
  const response = await fetch(`http://${url}/${fid}`, { method: "PUT", body, headers: { Authorization: `Bearer ${token ?? auth}` } });
  await response.text();
  return response.status;
}

async function runWorker(index) {
  await sleep((interval * index) / workerCount);
  for (;;) {
    const startTime = performance.now();
    const status = await uploadFile(content);
    const duration = performance.now() - startTime;
    console.log(`${status} ${duration}`);
    await sleep(Math.max(interval - duration, 0));
  }
}

assert.equal(await uploadFile(Buffer.alloc(32 << 20), "wrong"), 401);
await Promise.all(Array.from({ length: workerCount }, (_, index) => runWorker(index)));
