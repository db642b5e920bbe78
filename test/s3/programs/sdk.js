// Usage: node sdk.js BUCKET. The endpoint and the credentials are in the AWS_* variables.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";
import { GetObjectCommand, PutObjectCommand, S3, paginateListObjectsV2 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const Bucket = process.argv[2];
const client = new S3({});
const photo = randomBytes(200_000);
const video = randomBytes(12 << 20);

async function assertContent(Key, expected) {
  const response = await client.getObject({ Bucket, Key });
  assert.ok(expected.equals(await response.Body.transformToByteArray()), Key);
  return response;
}

await client.createBucket({ Bucket });
await client.putObject({ Bucket, Key: "a b+c/ü&<.jpg", Body: photo });
await assertContent("a b+c/ü&<.jpg", photo);

await client.putObject({ Bucket, Key: "stream", Body: Readable.from([photo]), ContentLength: photo.length, ContentEncoding: "br" });
assert.equal((await assertContent("stream", photo)).ContentEncoding, "br");

await new Upload({ client, params: { Bucket, Key: "video", Body: Readable.from([video]) } }).done();
await assertContent("video", video);

const putUrl = await getSignedUrl(client, new PutObjectCommand({ Bucket, Key: "presigned", Metadata: { camera: "x 100" } }));
assert.equal((await fetch(putUrl, { method: "PUT", body: photo })).status, 200);
assert.deepEqual((await assertContent("presigned", photo)).Metadata, { camera: "x 100" });
const download = await fetch(await getSignedUrl(client, new GetObjectCommand({ Bucket, Key: "presigned" })));
assert.ok(photo.equals(Buffer.from(await download.arrayBuffer())));

const { url, fields } = await createPresignedPost(client, { Bucket, Key: "form/${filename}" });
const form = new FormData();
Object.entries(fields).forEach(([name, value]) => form.append(name, value));
form.append("file", new Blob([photo]), "cat.jpg");
assert.equal((await fetch(url, { method: "POST", body: form })).status, 204);
await assertContent("form/cat.jpg", photo);

const keys = [];
for await (const page of paginateListObjectsV2({ client, pageSize: 2 }, { Bucket })) {
  keys.push(...page.Contents.map((object) => object.Key));
}
assert.deepEqual(keys, ["a b+c/ü&<.jpg", "form/cat.jpg", "presigned", "stream", "video"]);
await client.deleteObjects({ Bucket, Delete: { Objects: keys.map((Key) => ({ Key })) } });
await assert.rejects(client.getObject({ Bucket, Key: "video" }), { name: "NoSuchKey" });
await client.deleteBucket({ Bucket });
