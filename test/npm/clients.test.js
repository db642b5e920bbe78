// SMALTI_METADATA is the host:port of a metadata node or a gateway.
const assert = require("node:assert/strict");
const { randomBytes } = require("node:crypto");
const { readFileSync } = require("node:fs");
const { test } = require("node:test");

const [host, port] = process.env.SMALTI_METADATA.split(":");

const connectors = {
  "node-seaweedfs": async () => new (require("node-seaweedfs"))({ server: host, port }),
  seaweedfs: async () => {
    const client = new (require("seaweedfs"))({ masters: [{ host, port }], retry_count: 0 });
    await client.connect();
    return client;
  },
};

for (const [name, connect] of Object.entries(connectors)) {
  test(`${name} writes, reads and removes files`, async () => {
    const client = await connect();
    const large = randomBytes(3 << 20);
    for (const [input, expected] of [[__filename, readFileSync(__filename)], [large, large]]) {
      const { fid } = await client.write(input);
      assert.ok(expected.equals(await client.read(fid)));
      await client.remove(fid);
      await assert.rejects(client.read(fid), /not found/);
    }
  });

  test(`${name} writes a batch`, async () => {
    const client = await connect();
    const contents = [randomBytes(10), randomBytes(5000), randomBytes(400000)];
    const { fid, count } = await client.write([...contents]);
    assert.equal(count, contents.length);
    await client.remove(`${fid}_1`);
    assert.ok(contents[0].equals(await client.read(fid)));
    await assert.rejects(client.read(`${fid}_1`), /not found/);
    assert.ok(contents[2].equals(await client.read(`${fid}_2`)));
  });

  test(`${name} reads the cluster status`, async () => {
    assert.equal((await (await connect()).clusterStatus()).Peers.length, Number(process.env.PEER_COUNT));
  });
}
