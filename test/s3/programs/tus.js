// Usage: node tus.js GATEWAY_URL.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Upload } from "tus-js-client";

const gateway = process.argv[2];
const video = randomBytes(9 << 20);

function startUpload(content, options, callbacks) {
  const metadata = { filename: "vidéo.mp4", filetype: "video/mp4" };
  const upload = new Upload(content, { endpoint: `${gateway}/files/`, metadata, retryDelays: null, ...options, ...callbacks });
  upload.start();
  return upload;
}

async function assertUpload(content, options) {
  const { lastResponse } = await new Promise((onSuccess, onError) => startUpload(content, options, { onSuccess, onError }));
  const response = await fetch(`${gateway}/${lastResponse.getHeader("Smalti-File-Id")}`);
  assert.equal(response.headers.get("Content-Type"), "video/mp4");
  assert.ok(content.equals(Buffer.from(await response.arrayBuffer())), JSON.stringify(options));
}

async function abortAfterFirstChunk() {
  return new Promise((resolve, onError) => {
    const onChunkComplete = () => upload.abort().then(() => resolve(upload.url));
    const upload = startUpload(video, { chunkSize: 1 << 20 }, { onChunkComplete, onError });
  });
}

await assertUpload(video, {});
await assertUpload(Buffer.alloc(0), {});
await assertUpload(video, { uploadDataDuringCreation: true });
await assertUpload(video, { chunkSize: 3_000_000, uploadDataDuringCreation: true, overridePatchMethod: true, addRequestId: true });

// Without an endpoint, the client cannot start again.
const uploadUrl = await abortAfterFirstChunk();
await assertUpload(video, { endpoint: null, uploadUrl });
await assertUpload(video, { endpoint: null, uploadUrl });

const terminatedUrl = await abortAfterFirstChunk();
await Upload.terminate(terminatedUrl);
await assert.rejects(assertUpload(video, { endpoint: null, uploadUrl: terminatedUrl }), /response code: 404/);
