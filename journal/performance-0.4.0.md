# The runs on one machine for release 0.4.0

A fresh virtual machine with 32 AMD EPYC vCPUs for each series. [The manual](../docs/performance.md#one-machine) has the method.

## Beside 0.3.0

`compare --runs 1 --duration 3s`, alternately at `2f02243` and `4c38ef5`. In the first run of 0.3.0 the vCPUs waited for the host as long as they ran; in the others, for under 2%.

| Scenario | 0.3.0, per second | `4c38ef5` | 0.3.0, server CPU, µs | `4c38ef5` |
|---|---|---|---|---|
| `upload-4k` | 54554, 68368, 78316 | 71644, 74706, 74625 | 235, 222, 203 | 219, 211, 214 |
| ... Go client | 132238, 167060, 169559 | 176288, 106237, 179161 | 109, 71, 66 | 75, 78, 70 |
| `upload-1m` | 631, 598, 680 | 590, 631, 673 | 6543, 6226, 6871 | 6371, 6792, 6411 |
| `read-4k` | 67830, 246561, 276019 | 251321, 282664, 228212 | 103, 58, 53 | 58, 54, 65 |
| ... Go client | 25788, 324214, 374436 | 295960, 312273, 319660 | 140, 37, 33 | 40, 39, 37 |
| ... `--extra='--rate 16000'` | | | 435, 428, 406 | 450, 468, 471 |
| `read-1m` | 18314, 18657, 20211 | 15676, 17946, 19924 | 877, 878, 827 | 969, 909, 840 |
| `delete` | 78952, 90163, 79123 | 43902, 42770, 44164 | 177, 175, 202 | 278, 317, 301 |
| ... Go client | 31160, 108398, 109593 | 60048, 74254, 69104 | 236, 154, 152 | 250, 231, 234 |
| `peak`, p99 in ms | 3263, 19.6, 18.2 | 29.0, 19.4, 15.1 | | |

Against the two undisturbed runs of 0.3.0, reads through the Go client are 4 to 17% slower, and a read at a low rate costs about 10% more. Neither was profiled.
After a change of the limit on deletes, `a4f3691` deleted 56,474 and 52,536 files a second over HTTP, and 74,030 and 68,489 through the Go client, on another machine whose vCPUs waited for 18% of their time.

## Beside SeaweedFS, on a busy host

`compare --reuse --runs 1 --duration 3s` with the scenarios in this order, at `565306f`. The vCPUs waited for the host for 53, 31 and 12% of their CPU time in Smalti's runs, and for 53, 50 and 13% in SeaweedFS's.

| Scenario | Smalti, per second | SeaweedFS | Smalti, server CPU, µs | SeaweedFS |
|---|---|---|---|---|
| `read-4k` | 193722, 193926, 179566 | 107063, 116222, 129750 | 64, 67, 68 | 165, 151, 137 |
| `read-1m` | 12283, 8872, 15361 | 14031, 11952, 14471 | 1008, 1154, 913 | 1125, 1263, 1174 |
| `upload-4k` | 37977, 27083, 56901 | 11337, 10911, 15267 | 284, 328, 237 | 1597, 1492, 1284 |
| `upload-1m` | 147, 148, 722 | 603, 918, 1138 | 12585, 16095, 6491 | 28293, 19822, 17493 |
| `failover`, failed uploads | 0, 0, 0 | 46099, 44067, 43629 | | |
| ... longest gap, ms | 16, 12, 5 | 15839, 15445, 15545 | | |

During `upload-1m` the device took 478, 474 and 2,326 MB/s from Smalti, which writes all three copies, and 641, 977 and 1,210 from SeaweedFS.
After each run, `smalti gateway --threads 8` before `smalti dev` took 423, 411 and 396 µs of user and system time for each upload of `smalti bench --protocol http --rate 2500 --duration 5s`.

## All three, on a quiet host

The last series could not tell a slower build from a busy host, so it was repeated with 0.3.0 in each round, and with a new Smalti cluster for each scenario. The vCPUs waited for about 1% of their time or less.
The build is as fast as 0.3.0, except for deletes.

| Per second; server CPU, µs | 0.3.0 | `565306f` | SeaweedFS |
|---|---|---|---|
| `read-4k` | 267941, 273059, 266224; 56, 54, 56 | 249040, 287158, 270645; 61, 53, 57 | 150065, 162536, 159711; 133, 124, 123 |
| `read-1m` | 19019, 19298, 17351; 907, 851, 924 | 18551, 20754, 19771; 884, 812, 856 | 14132, 15060, 14683; 1282, 1292, 1315 |
| `upload-4k` | 67262, 76663, 72914; 244, 208, 219 | 65350, 78130, 74801; 241, 208, 217 | 13303, 17634, 18427; 1625, 1230, 1188 |
| `delete` | 77282, 89585, 81270; 172, 179, 188 | 69784, 77690, 75906; 209, 213, 219 | |
| `upload-1m` | 630, 682, 650; 6940, 6012, 6720 | 620, 645, 685; 6631, 6424, 6571 | 851, 899, 1307; 26488, 18350, 16719 |

## A modelled hard disk

The three options ran side by side, three times. On an idle machine the tails are much shorter than in [the first runs](external-journal.md).

| | Seeks a photo | Photo p50, ms | Photo p99, ms |
|---|---|---|---|
| ext4 | 2.46, 2.55, 2.48 | 109, 104, 112 | 315, 309, 324 |
| ... direct I/O | 2.17, 2.19, 2.16 | 86, 83, 85 | 246, 259, 217 |
| ... journal on flash | 1.36, 1.30, 1.27 | 2.7, 2.2, 2.4 | 31, 15, 18 |

## Metadata at 4 billion files

A first run of `make test-metadata-scale` at `4bc2b7e` failed in its reference cluster of 1,000 volumes, while the vCPUs waited for the host for 59% of their time. Its message was not kept, so a limit on time is only the likely cause.
The second, at `a4f3691`, left that cluster and the storms out, and passed: a live heap of 1,690 MiB, a peak of 2,699 MiB, a snapshot of 1,223 MiB and a restart in 6.4 s. Release 0.1.0 had 1.5 GiB, 2.4 GiB, 1.1 GiB and 4 s.
A node wrote 43 MB/s to files and sockets, including four snapshots.
