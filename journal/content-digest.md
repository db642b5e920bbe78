# A digest that an uploader cannot collide

## Problem

Replicas vote for a digest, and compare their copies by it. Release 0.1.0 used XXH3-128, chosen for speed against accidents. But the
content is untrusted. XXH3 multiplies the two halves of each 8-byte word after mixing in a public secret. If one half
equals the secret, the product is zero, and the word is only added to the state, so two such words can be swapped. Both contents got 201
for one id, and when they were sent at once, the replicas kept different bytes and treated them as equal.

## Options

One core of a busy AMD EPYC, cached input, median of three (`go test -bench . ./internal/digest`).

| Digest | 4 KiB | 1 MiB | Outcome |
|---|---|---|---|
| XXH3-128, at each of three replicas | 0.06 µs | 12 µs | Broken. Known pairs also collide under a random seed too often |
| XXH3-128 and the stored CRC-32C | + 0.17 µs | + 43 µs | Our first idea for old volumes. Broken too: see below |
| SHA-256 | 2.6 µs | 645 µs | Needs no key, but records have 16 bytes for it, and a truncated one collides after 2^64 offline steps |
| **HighwayHash-128, keyed** | 0.52 µs | 123 µs | Chosen |
| AES-GMAC | | | Not built. It has a proof, but Go has no streaming form, so we would have designed our own tree of tags |

HighwayHash has had less cryptanalysis than SHA-256. Here an attacker never sees a digest or the key, and learns one bit from each upload:
201 or 409. The key is derived from the volume's secret, which every replica already has, which never changes, and which survives
a rotation of the credentials.

Only the coordinator computes the digest. It sends the CRC-32C with it, and each replica compares that with the checksum that storage
computes anyway. So a 4 KiB upload pays 0.3 µs more than before, of about 200, and each MiB 0.09 ms more, of about 9.

## Volumes of format 1

A volume's format never changes, so its digests never mix. Old volumes keep XXH3, which 0.1.0 nodes check during an upgrade.

Comparing the CRC-32C as well looked like a cheap repair. It is none: the CRC is linear, and the swap leaves 32 free bits. If the swapped words
differ by the CRC's polynomial divided by x + 1, both sums collide. The regression tests use that pair.

So in these volumes, equal digests are only a reason to read the bytes:

- A replica that finds the key taken compares the keyed digests of its copy and of the upload.
- A coordinator without a quorum does that with the saved file.
- An unverified copy is not served. Repair compares it with a holder's bytes.

The first version still served the wrong content, in one run under the race detector. A read opened the losing copy, repair replaced it and marked
the key verified, and the read then found the key verified. A pinned digest prevents that for contents with different digests, and is useless here. A read now
opens the file again unless the key was verified before it opened it.

## The last cases

We had thought that the remaining cases needed a second digest in calls that 0.1.0 must understand. They do not: 0.1.0 stores a pin of any length, and ignores one that has
not 16 bytes. A counter of replacements, our first fix for the race above, had also missed the copy that a peer requests.

| The losing content was served | Now |
|---|---|
| To a peer whose request had opened it before repair replaced it | The copy is verified before it is opened |
| After a restore to before the repair, by its held bit | The pin has the keyed digest too, and a replica hashes its copy once to verify it |
| Where no holder is verified, and the copies "agreed" | They are compared by their keyed digests |
| After a recovery, which made every copy a holder | The same, for the copies that no running server has verified |
