# The runs on one machine for release 0.2.0

There were two series. [Performance](earlier-figures.md#one-machine) has the medians of [the second](#the-series-at-c454f82). The machine had 32 AMD EPYC vCPUs, one virtual disk and a limit of 20,000 open files, and ran nothing else.

## Method

Each of three rounds ran release 0.1.0 (`a0913eb`), SeaweedFS 4.18 and then `8a30cc8`. Both releases were built with `benchmarks/compare` of `8a30cc8`, and their own client and load generator.
SeaweedFS had that of 0.1.0. In a private network namespace:

```sh
run_scenarios() { bin/compare --runs 1 --duration 3s --reuse --protocols "$@"; }

run_scenarios client peak-faults
run_scenarios client servers-600 --extra='--duration 5s'
run_scenarios http 'failover$' --extra='--duration 8s'               # Not for 0.1.0
run_scenarios http peak-http --extra='--threads 16 --duration 5s'    # Not for 0.1.0
run_scenarios client,http read-4k
run_scenarios http 'upload-4k$' 4k-512
run_scenarios http read-1m read-range
run_scenarios client 'upload-4k$'
run_scenarios http cold-4k cold-1m
run_scenarios http upload-1m
run_scenarios http cold-range
run_scenarios http upload-photo
run_scenarios http assign lookup upload-64k delete                   # Not for 0.1.0

run_scenarios seaweedfs 'failover$' --extra='--duration 22s'
run_scenarios seaweedfs 'upload-4k$' upload-1m 4k-512 read-4k upload-photo cold-4k read-1m read-range cold-range cold-1m assign lookup upload-64k delete
```

A time limit ended each round of `8a30cc8` in `delete`, and SeaweedFS's in `cold-1m`, or the third in `cold-range`. Those scenarios and the later ones have no result.

## What limits the comparison

- The machine slowed from round to round, for both releases. `8a30cc8` ran last in each, which may count against it.
- The vCPUs waited for their host for 2.2 / 11 / 3.0% of their CPU time under 0.1.0 and SeaweedFS, and 1.0 / 0.6 / 4.6% under `8a30cc8`.
- SeaweedFS kept one cluster for all closed loops, so its disk held more new data. In two runs of `upload-photo` the device wrote a steady 400 to 450 MB/s, as in its [slow phase](sustained-writes.md).
- `read-4k` over HTTP took 82 µs of CPU in two runs of `8a30cc8`, and 55 in the other.

## Results

The three rounds, in order. Latencies are in ms, and the gap is the longest time with no success. The device's rate is of writes for uploads, with its slowest and fastest second,
and of reads for cold scenarios. Only SeaweedFS's `failover` had failures: 44,104 / 45,053 / 44,380. No answer was wrong.

| Scenario | Protocol | System | Per second | MB/s | p50 | p99 | p99.9 | Gap | Server CPU, µs | Device, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| peak-faults | client | 8a30cc8 | 40027 / 39947 / 40023 | 183 / 183 / 184 | 10.5 / 8.3 / 11.4 | 32.2 / 21.7 / 38.2 | 52.5 / 41.9 / 67.3 | 22 / 14 / 32 | | 729 (662-762) / 762 (702-801) / 703 (642-749) |
| peak-faults | client | 0.1.0 | 40018 / 40022 / 40021 | 183 / 183 / 183 | 16.0 / 7.1 / 8.9 | 1126.4 / 17.5 / 219.6 | 1347.6 / 40.9 / 344.1 | 375 / 21 / 102 | | 632 (415-924) / 765 (715-798) / 743 (611-770) |
| servers-600 | client | 8a30cc8 | 40000 / 40000 / 40000 | 183 / 183 / 183 | 7.1 / 8.2 / 9.4 | 16.2 / 25.2 / 18.2 | 23.1 / 34.2 / 25.0 | 5 / 8 / 5 | 274 / 272 / 283 | 796 (750-822) / 762 (720-801) / 749 (717-792) |
| servers-600 | client | 0.1.0 | 40000 / 40000 / 40000 | 183 / 183 / 183 | 6.7 / 6.4 / 6.9 | 14.6 / 14.6 / 13.9 | 22.0 / 22.4 / 19.8 | 3 / 21 / 7 | 221 / 210 / 214 | 775 (736-798) / 779 (759-796) / 769 (734-796) |
| failover | http | 8a30cc8 | 4000 / 4000 / 4000 | 16 / 16 / 16 | 4.7 / 5.2 / 5.6 | 8.1 / 8.3 / 8.6 | 14.4 / 10.0 / 10.4 | 5 / 3 / 2 | | 205 (195-215) / 192 (186-196) / 195 (189-200) |
| failover | http | SeaweedFS | 1995 / 1952 / 1983 | 8 / 8 / 8 | failed / failed / failed | failed / failed / failed | failed / failed / failed | 15688 / 15591 / 15690 | | 27 (0-145) / 20 (0-75) / 26 (0-143) |
| peak-http | http | 8a30cc8 | 39972 / 39964 / 40011 | 183 / 183 / 183 | 24.3 / 36.3 / 492.5 | 274.9 / 415.2 / 721.4 | 326.7 / 462.3 / 756.2 | 8 / 12 / 12 | 446 / 439 / 405 | 862 (849-880) / 789 (750-857) / 739 (702-776) |
| peak-http-600 | http | 8a30cc8 | 39976 / 39992 / 40039 | 183 / 183 / 183 | 129.5 / 268.3 / 1622.0 | 548.4 / 608.8 / 2150.4 | 576.0 / 627.7 / 2164.7 | 10 / 8 / 11 | 443 / 438 / 417 | 795 (744-823) / 784 (745-810) / 595 (580-612) |
| read-4k | client | 8a30cc8 | 340132 / 332431 / 303612 | 1393 / 1362 / 1244 | 5.2 / 5.3 / 6.0 | 19.3 / 19.3 / 20.1 | 26.6 / 26.5 / 28.4 | 3 / 2 / 1 | 39 / 40 / 40 | |
| read-4k | client | 0.1.0 | 342862 / 385708 / 365171 | 1404 / 1580 / 1496 | 5.3 / 4.6 / 5.0 | 16.6 / 16.5 / 16.1 | 24.1 / 25.3 / 22.0 | 1 / 1 / 1 | 36 / 33 / 36 | |
| read-4k | http | 8a30cc8 | 269233 / 165971 / 169457 | 1103 / 680 / 694 | 6.5 / 7.1 / 7.2 | 25.0 / 34.8 / 41.6 | 43.4 / 122.0 / 72.6 | 3 / 2 / 4 | 55 / 82 / 82 | |
| read-4k | http | 0.1.0 | 275466 / 286958 / 257241 | 1128 / 1175 / 1054 | 6.8 / 6.6 / 7.4 | 20.1 / 18.4 / 19.7 | 33.6 / 33.7 / 33.7 | 3 / 3 / 5 | 51 / 50 / 54 | |
| read-4k | http | SeaweedFS | 131881 / 136085 / 128605 | 540 / 557 / 527 | 3.5 / 2.8 / 4.7 | 137.6 / 123.5 / 116.2 | 309.5 / 182.7 / 596.5 | 15 / 4 / 4 | 144 / 137 / 142 | |
| upload-4k | http | 8a30cc8 | 71455 / 67949 / 61459 | 293 / 278 / 252 | 27.7 / 29.3 / 32.6 | 52.3 / 50.6 / 55.4 | 63.7 / 62.8 / 67.7 | 20 / 7 / 6 | 228 / 239 / 256 | 978 (925-1020) / 909 (853-963) / 817 (803-832) |
| upload-4k | http | 0.1.0 | 71729 / 76391 / 66320 | 294 / 313 / 272 | 27.7 / 26.2 / 30.3 | 47.7 / 44.2 / 49.9 | 58.3 / 53.8 / 60.2 | 5 / 5 / 6 | 220 / 211 / 232 | 997 (976-1018) / 1033 (1020-1054) / 881 (839-919) |
| upload-4k | http | SeaweedFS | 11133 / 9363 / 15602 | 46 / 38 / 64 | 8.7 / 26.0 / 15.2 | 118.5 / 56.3 / 38.7 | 158.2 / 73.6 / 52.1 | 9 / 13 / 8 | 1612 / 1665 / 1335 | 158 (142-187) / 95 (92-100) / 168 (167-169) |
| upload-4k-512 | http | 8a30cc8 | 40110 / 38827 / 37624 | 164 / 159 / 154 | 12.6 / 13.1 / 13.5 | 19.3 / 20.0 / 20.3 | 22.3 / 22.5 / 23.6 | 3 / 4 / 3 | 421 / 407 / 385 | 875 (865-895) / 809 (779-856) / 744 (741-747) |
| upload-4k-512 | http | 0.1.0 | 39629 / 45127 / 38014 | 162 / 185 / 156 | 12.7 / 11.1 / 13.4 | 19.6 / 17.5 / 20.7 | 22.9 / 21.4 / 24.4 | 2 / 3 / 3 | 411 / 378 / 413 | 851 (826-867) / 1003 (991-1016) / 759 (741-785) |
| upload-4k-512 | http | SeaweedFS | 13216 / 12184 / 10519 | 54 / 50 / 43 | 22.0 / 39.8 / 25.1 | 193.3 / 87.7 / 266.5 | 469.2 / 114.9 / 1058.8 | 8 / 13 / 8 | 1631 / 1367 / 1640 | 154 (132-172) / 95 (92-100) / 122 (112-137) |
| read-1m | http | 8a30cc8 | 20002 / 19195 / 19208 | 20973 / 20127 / 20141 | 5.8 / 6.1 / 6.0 | 15.6 / 15.8 / 17.1 | 46.0 / 41.3 / 37.4 | 3 / 3 / 5 | 845 / 887 / 858 | |
| read-1m | http | 0.1.0 | 20130 / 20988 / 19823 | 21107 / 22008 / 20786 | 5.9 / 5.6 / 6.0 | 14.6 / 14.7 / 14.8 | 38.5 / 33.0 / 36.7 | 3 / 3 / 5 | 795 / 786 / 809 | |
| read-1m | http | SeaweedFS | 13254 / 13104 / 13281 | 13898 / 13741 / 13926 | 4.5 / 6.1 / 4.0 | 51.9 / 45.9 / 52.2 | 66.8 / 65.4 / 63.6 | 3 / 4 / 5 | 1338 / 1386 / 1358 | |
| read-range | http | 8a30cc8 | 57844 / 60197 / 53305 | 15163 / 15780 / 13973 | 7.2 / 7.9 / 6.8 | 33.0 / 20.7 / 46.0 | 95.5 / 28.1 / 194.7 | 3 / 5 / 4 | 285 / 277 / 298 | |
| read-range | http | 0.1.0 | 47874 / 67307 / 20250 | 12550 / 17644 / 5308 | 6.8 / 7.0 / 4.5 | 81.6 / 19.2 / 145.8 | 120.7 / 25.7 / 240.3 | 18 / 4 / 11 | 355 / 247 / 769 | |
| read-range | http | SeaweedFS | 42703 / 44910 / 38085 | 11194 / 11773 / 9984 | 4.5 / 2.4 / 2.0 | 62.5 / 56.8 / 61.2 | 80.1 / 70.5 / 76.1 | 4 / 3 / 4 | 405 / 366 / 389 | |
| upload-4k | client | 8a30cc8 | 171909 / 149823 / 123559 | 704 / 614 / 506 | 45.3 / 53.5 / 65.4 | 99.4 / 95.0 / 110.2 | 142.8 / 114.0 / 144.3 | 19 / 18 / 28 | 69 / 71 / 84 | 2184 (1938-2361) / 1913 (1767-2122) / 1552 (1528-1580) |
| upload-4k | client | 0.1.0 | 201014 / 192954 / 137159 | 823 / 790 / 562 | 39.5 / 39.2 / 58.7 | 71.0 / 79.1 / 93.4 | 111.0 / 95.5 / 110.6 | 13 / 13 / 23 | 63 / 61 / 67 | 2577 (2538-2652) / 2476 (1884-2820) / 1758 (1699-1849) |
| cold-4k | http | 8a30cc8 | 83856 / 83214 / 72523 | 343 / 341 / 297 | 5.6 / 5.6 / 6.6 | 15.8 / 15.6 / 17.1 | 20.0 / 20.7 / 22.5 | 2 / 4 / 2 | 111 / 119 / 132 | 697 / 689 / 602 |
| cold-4k | http | 0.1.0 | 97299 / 89234 / 92373 | 399 / 366 / 378 | 4.8 / 4.7 / 5.0 | 13.2 / 18.8 / 13.7 | 19.9 / 25.6 / 20.7 | 3 / 9 / 4 | 128 / 127 / 135 | 792 / 732 / 755 |
| cold-4k | http | SeaweedFS | 44324 / 49651 / 49905 | 182 / 203 / 204 | 1.8 / 1.8 / 1.8 | 78.3 / 84.5 / 74.9 | 102.8 / 119.6 / 97.3 | 5 / 2 / 2 | 343 / 335 / 324 | 364 / 406 / 409 |
| cold-1m | http | 8a30cc8 | 2827 / 2699 / 1941 | 2964 / 2830 / 2035 | 21.7 / 22.4 / 30.8 | 67.3 / 76.2 / 107.6 | 136.1 / 134.8 / 226.7 | 3 / 3 / 4 | 2057 / 2151 / 3086 | 2809 / 2697 / 1958 |
| cold-1m | http | 0.1.0 | 2826 / 2995 / 2705 | 2964 / 3140 / 2836 | 21.1 / 20.3 / 22.1 | 60.3 / 56.5 / 61.6 | 113.9 / 115.1 / 103.9 | 4 / 4 / 3 | 2187 / 2045 / 2314 | 2736 / 2901 / 2657 |
| upload-1m | http | 8a30cc8 | 988 / 801 / 592 | 1036 / 840 / 621 | 48.3 / 56.0 / 80.7 | 80.5 / 101.8 / 121.2 | 90.9 / 117.0 / 139.1 | 32 / 35 / 53 | 6832 / 7516 / 9336 | 3131 (3079-3190) / 2560 (2118-2949) / 1906 (1811-1976) |
| upload-1m | http | 0.1.0 | 925 / 868 / 733 | 970 / 910 / 769 | 51.9 / 53.2 / 64.0 | 83.5 / 99.3 / 121.6 | 94.8 / 126.9 / 130.3 | 37 / 35 / 42 | 7833 / 8030 / 8127 | 2948 (2901-3026) / 2769 (2538-2969) / 2354 (2116-2792) |
| upload-1m | http | SeaweedFS | 1521 / 1129 / 1204 | 1595 / 1184 / 1262 | 29.8 / 40.5 / 37.3 | 66.0 / 76.1 / 71.4 | 111.6 / 87.3 / 81.0 | 18 / 20 / 27 | 13499 / 13090 / 14235 | 1617 (1415-1763) / 1198 (1150-1266) / 1270 (1246-1292) |
| cold-range | http | 8a30cc8 | 9152 / 9194 / 7115 | 2399 / 2410 / 1865 | 13.0 / 13.2 / 17.1 | 33.3 / 31.4 / 40.9 | 42.9 / 41.5 / 52.1 | 2 / 2 / 4 | 794 / 803 / 1093 | 2363 / 2386 / 1872 |
| cold-range | http | 0.1.0 | 7855 / 7791 / 6354 | 2059 / 2042 / 1666 | 15.3 / 14.9 / 18.0 | 41.0 / 52.2 / 71.0 | 62.1 / 81.7 / 101.6 | 6 / 9 / 13 | 901 / 900 / 1156 | 2164 / 2134 / 1771 |
| cold-range | http | SeaweedFS | 8694 / 8583 | 2279 / 2250 | 3.7 / 13.2 | 99.8 / 41.7 | 125.5 / 50.5 | 2 / 3 | 782 / 921 | 2362 / 2365 |
| upload-photo | http | 8a30cc8 | 490 / 453 / 317 | 1107 / 946 / 695 | 97.7 / 95.9 / 145.2 | 156.0 / 211.3 / 242.8 | 183.6 / 237.3 / 292.1 | 61 / 68 / 86 | 13004 / 11958 / 16554 | 3367 (3197-3476) / 2924 (2380-3319) / 2135 (1944-2345) |
| upload-photo | http | 0.1.0 | 455 / 467 / 339 | 998 / 1021 / 745 | 102.2 / 98.0 / 132.1 | 205.6 / 208.8 / 297.5 | 230.8 / 280.6 / 346.4 | 76 / 62 / 102 | 15838 / 14285 / 17017 | 3030 (2949-3193) / 3106 (2546-3398) / 2255 (1970-2666) |
| upload-photo | http | SeaweedFS | 369 / 202 / 187 | 822 / 436 / 403 | 98.5 / 193.3 / 242.4 | 498.4 / 448.8 / 508.2 | 698.9 / 544.8 / 587.8 | 28 / 159 / 200 | 67897 / 26342 / 31049 | 820 (684-933) / 450 (434-467) / 399 (398-401) |
| assign | http | 8a30cc8 | 267371 / 264600 / 226188 | 0 / 0 / 0 | 3.6 / 3.6 / 4.3 | 8.6 / 9.0 / 10.5 | 17.0 / 32.6 / 15.9 | 13 / 28 / 1 | 38 / 39 / 45 | |
| lookup | http | 8a30cc8 | 264676 / 247896 / 224099 | 0 / 0 / 0 | 3.6 / 3.9 / 4.3 | 9.9 / 10.3 / 11.2 | 14.3 / 15.6 / 16.5 | 1 / 1 / 3 | 43 / 45 / 50 | |
| upload-64k | http | 8a30cc8 | 13277 / 9875 / 8718 | 870 / 647 / 571 | 38.0 / 53.0 / 60.0 | 60.7 / 73.5 / 78.5 | 76.4 / 82.4 / 94.3 | 38 / 41 / 43 | 793 / 851 / 960 | 2643 (2488-2738) / 1965 (1771-2313) / 1711 (1611-1821) |

In `failover`, the p99.9 of `8a30cc8` in the 250 ms after the kill was 14.9 / 17.8 / 18.2 ms. The windows of `peak-faults`:

| 3 s from | `8a30cc8`, p99.9 | Device, MB/s | 0.1.0, p99.9 | Device, MB/s |
|---|---|---|---|---|
| The start | 48.4 / 56.1 / 43.8 | 737 / 725 / 710 | 770.0 / 20.6 / 29.4 | 767 / 762 / 731 |
| The pause | 20.1 / 28.4 / 32.1 | 759 / 763 / 691 | 55.8 / 18.6 / 22.7 | 623 / 777 / 741 |
| The kill | 34.8 / 20.6 / 44.0 | 739 / 776 / 722 | 61.4 / 25.0 / 20.7 | 627 / 786 / 759 |
| The restart | 36.1 / 35.6 / 81.9 | 728 / 761 / 686 | 29.2 / 25.5 / 29.2 | 656 / 737 / 754 |
| The partition | 47.6 / 23.9 / 31.4 | 710 / 789 / 704 | 33.8 / 25.2 / 30.1 | 675 / 784 / 763 |
| The heal | 62.0 / 27.5 / 60.4 | 682 / 749 / 709 | 1409.0 / 57.3 / 399.4 | 448 / 759 / 696 |

## Slower reads of 4 KiB over HTTP

The regression repeats. Seven alternating runs of `read-4k` with one load generator, on 16 cores of a busy machine, so exploratory:

| | Thousands of reads/s | CPU seconds of the two busiest of 12 volume servers, last three runs |
|---|---|---|
| 0.1.0 | 89, 134, 145, 128, 116, 122, 164 | 4.3 and 4.5; 5.7 and 5.8; 5.0 and 5.0 |
| `d139402` | 89, 92, 73, 94, 97, 98, 62 | 7.4 and 8.5; 7.2 and 8.5; 6.7 and 8.9 |

At `d139402` no other server used over 3.9 s, and the third busiest of 0.1.0 used 3.8 to 4.9. So the load is less even, probably because of where the assigns put the
preloaded files. We did not confirm that, nor find the causes of the other regressions.

[small-files.md](small-files.md) has since found the causes.

## The series at c454f82

Each of three rounds ran these six groups, after one discarded run. Every HTTP scenario used `benchmarks/compare` built against 0.1.0, and a Go client scenario the client of its release.

| Group | Scenarios | vCPUs' wait for the host, % of their CPU time |
|---|---|---|
| 0.1.0, small files | `read-4k`, `upload-4k`, `4k-512`, `cold-4k`, `servers-600`, `peak-faults` | 19 / 5 / 10 |
| `c454f82`, the same | | 20 / 4 / 50 |
| 0.1.0, large files | `read-1m`, `read-range`, `cold-1m`, `upload-1m`, `cold-range`, `upload-photo` | 4 / 0 / 52 |
| `c454f82`, the same | and `assign`, `lookup`, `upload-64k` | 5 / 0 / 31 |
| SeaweedFS | The closed loops on one cluster, then `failover` | 2 / 2 / 25 |
| `c454f82`, open loops over HTTP | `failover`; `peak-http`, `peak-http-600` and `tiny-volumes` with `--extra='--duration 10s --interval 5s'`; `peak-http` with `--threads 8` | 6 / 17 / 5 |

The commands were otherwise [those of the first series](#method). Only SeaweedFS's `failover` had failures: 43,725 / 43,415 / 43,447. No answer was wrong.

| Scenario | System | Per second | p50 | p99 | p99.9 | Gap | Server CPU, µs |
|---|---|---|---|---|---|---|---|
| read-4k, Go client | 0.1.0 | 184439 / 362659 / 370688 | 9.3 / 5.0 / 4.9 | 49.2 / 16.1 / 15.2 | 82.8 / 22.0 / 21.9 | 6 / 3 / 1 | 46.8 / 36.2 / 35.3 |
| read-4k, Go client | c454f82 | 193600 / 338794 / 146893 | 7.6 / 5.3 / 10.2 | 50.0 / 19.0 / 50.7 | 104.0 / 28.5 / 65.9 | 17 / 2 / 5 | 47.0 / 34.7 / 56.9 |
| read-4k | 0.1.0 | 252920 / 256219 / 266791 | 7.4 / 7.2 / 7.1 | 21.8 / 22.9 / 19.4 | 38.3 / 35.0 / 29.3 | 4 / 5 / 3 | 52.7 / 53.5 / 52.1 |
| read-4k | c454f82 | 249990 / 274914 / 160604 | 7.4 / 6.5 / 11.8 | 23.0 / 23.9 / 31.9 | 33.1 / 40.3 / 41.8 | 4 / 3 / 4 | 55.3 / 51.1 / 68.6 |
| read-4k | SeaweedFS | 143502 / 144295 / 71494 | 3.2 / 3.3 / 3.8 | 111.0 / 107.4 / 162.7 | 161.3 / 144.9 / 251.9 | 4 / 3 / 11 | 132.1 / 132.9 / 185.9 |
| upload-4k | 0.1.0 | 67515 / 44182 / 78528 | 29.1 / 44.1 / 25.6 | 56.2 / 85.9 / 42.0 | 74.8 / 106.6 / 48.9 | 5 / 9 / 7 | 226.9 / 260.1 / 208.3 |
| upload-4k | c454f82 | 58270 / 77805 / 47389 | 32.6 / 25.2 / 41.4 | 69.1 / 50.8 / 93.0 | 80.8 / 61.8 / 114.8 | 6 / 4 / 8 | 216.9 / 193.9 / 244.4 |
| upload-4k | SeaweedFS | 16522 / 17168 / 13527 | 14.6 / 13.1 / 18.0 | 33.5 / 43.6 / 39.9 | 43.7 / 67.4 / 52.8 | 7 / 7 / 9 | 1259.9 / 1251.0 / 1393.5 |
| upload-4k-512 | 0.1.0 | 34762 / 35905 / 42283 | 13.8 / 14.1 / 12.0 | 30.0 / 21.1 / 18.7 | 39.0 / 24.0 / 21.9 | 5 / 3 / 2 | 407.1 / 413.8 / 384.8 |
| upload-4k-512 | c454f82 | 42357 / 41020 / 19274 | 11.8 / 12.1 / 23.2 | 19.2 / 20.8 / 62.2 | 25.0 / 24.7 / 69.1 | 3 / 5 / 11 | 303.5 / 317.7 / 433.4 |
| upload-4k-512 | SeaweedFS | 21902 / 18784 / 16206 | 20.4 / 18.3 / 28.4 | 68.3 / 85.9 / 82.6 | 139.0 / 107.6 / 112.8 | 11 / 5 / 9 | 1042.7 / 1166.8 / 1225.9 |
| upload-4k, Go client | 0.1.0 | 156075 / 159403 / 146889 | 45.6 / 49.0 / 54.8 | 148.1 / 95.5 / 88.8 | 199.7 / 147.2 / 105.0 | 72 / 22 / 21 | 80.9 / 64.0 / 62.2 |
| upload-4k, Go client | c454f82 | 168273 / 155631 / 86377 | 44.8 / 51.7 / 83.8 | 106.4 / 89.9 / 204.2 | 149.2 / 115.3 / 286.5 | 9 / 16 / 16 | 65.4 / 61.0 / 97.7 |
| cold-4k | 0.1.0 | 79477 / 97138 / 98374 | 6.0 / 4.9 / 4.9 | 14.2 / 12.0 / 10.6 | 17.9 / 16.5 / 13.8 | 2 / 3 / 1 | 125.2 / 126.8 / 119.6 |
| cold-4k | c454f82 | 69109 / 85959 / 53297 | 6.5 / 5.6 / 8.9 | 20.6 / 12.6 / 22.7 | 27.2 / 16.9 / 30.7 | 9 / 2 / 7 | 144.3 / 125.8 / 164.0 |
| cold-4k | SeaweedFS | 51344 / 43582 / 42744 | 2.4 / 1.3 / 3.4 | 68.4 / 81.6 / 86.7 | 88.1 / 104.2 / 116.2 | 2 / 6 / 4 | 315.7 / 316.9 / 335.5 |
| servers-600, Go client | 0.1.0 | 40000 / 40000 / 40000 | 8.4 / 6.7 / 7.1 | 43.5 / 13.1 / 20.2 | 67.3 / 17.7 / 26.9 | 14 / 5 / 9 | 215.0 / 200.9 / 207.2 |
| servers-600, Go client | c454f82 | 40000 / 40000 / 40000 | 8.3 / 8.4 / 454.4 | 49.9 / 15.9 / 1034.8 | 55.7 / 19.4 / 1187.8 | 14 / 5 / 91 | 238.4 / 220.6 / 261.6 |
| peak-faults, Go client | 0.1.0 | 39983 / 39932 / 40017 | 23.4 / 9.1 / 9.4 | 649.2 / 27.7 / 802.8 | 938.0 / 35.4 / 933.4 | 258 / 17 / 160 | |
| peak-faults, Go client | c454f82 | 39980 / 39954 / 40013 | 11.5 / 10.6 / 15.5 | 1364.0 / 310.5 / 280.8 | 1532.9 / 440.6 / 426.8 | 83 / 111 / 86 | |
| read-1m | 0.1.0 | 19139 / 20415 / 10013 | 6.1 / 5.8 / 11.5 | 15.7 / 14.5 / 33.3 | 39.7 / 31.1 / 49.4 | 4 / 3 / 10 | 804.5 / 790.9 / 1017.7 |
| read-1m | c454f82 | 17270 / 19438 / 12463 | 5.4 / 6.0 / 9.5 | 28.8 / 16.3 / 24.6 | 49.8 / 39.2 / 47.8 | 3 / 4 / 6 | 876.6 / 847.7 / 1027.8 |
| read-1m | SeaweedFS | 13654 / 13440 / 13234 | 6.9 / 3.2 / 5.3 | 37.5 / 51.0 / 48.1 | 50.8 / 64.6 / 61.1 | 4 / 2 / 4 | 1374.7 / 1293.9 / 1280.8 |
| read-range | 0.1.0 | 47012 / 53563 / 9642 | 7.3 / 6.9 / 13.5 | 75.6 / 66.5 / 267.8 | 183.3 / 97.0 / 395.3 | 5 / 4 / 9 | 360.0 / 309.1 / 1103.5 |
| read-range | c454f82 | 53013 / 60557 / 39662 | 8.8 / 7.4 / 12.0 | 24.8 / 23.8 / 31.3 | 32.0 / 32.1 / 41.4 | 5 / 4 / 6 | 272.4 / 265.6 / 302.0 |
| read-range | SeaweedFS | 32193 / 40712 / 47206 | 1.6 / 2.2 / 4.3 | 67.5 / 64.4 / 57.5 | 92.5 / 81.8 / 243.5 | 12 / 7 / 4 | 400.6 / 386.5 / 370.9 |
| cold-1m | 0.1.0 | 2841 / 2795 / 2762 | 21.6 / 21.9 / 22.0 | 55.7 / 57.5 / 60.4 | 88.3 / 122.8 / 141.3 | 2 / 3 / 5 | 2117.8 / 2141.7 / 2098.7 |
| cold-1m | c454f82 | 2669 / 2634 / 2288 | 23.5 / 23.9 / 26.8 | 62.1 / 69.2 / 83.6 | 188.2 / 162.7 / 167.7 | 3 / 3 / 6 | 2225.8 / 2197.2 / 2634.0 |
| upload-1m | 0.1.0 | 905 / 780 / 447 | 52.6 / 57.6 / 106.2 | 90.7 / 115.1 / 175.4 | 100.4 / 132.9 / 200.4 | 44 / 46 / 50 | 7698.8 / 7883.7 / 11722.6 |
| upload-1m | c454f82 | 933 / 867 / 546 | 50.0 / 53.1 / 88.0 | 81.7 / 89.9 / 122.2 | 106.9 / 113.2 / 140.9 | 52 / 48 / 44 | 6142.9 / 5471.0 / 7950.0 |
| upload-1m | SeaweedFS | 1459 / 1607 / 972 | 30.2 / 28.0 / 47.0 | 80.1 / 79.0 / 95.9 | 101.0 / 158.6 / 111.4 | 17 / 38 / 23 | 14609.2 / 12225.2 / 14377.4 |
| cold-range | 0.1.0 | 6150 / 7171 / 4381 | 18.8 / 17.0 / 24.5 | 60.5 / 38.3 / 96.4 | 92.3 / 78.1 / 122.2 | 9 / 10 / 10 | 1130.0 / 946.8 / 1836.0 |
| cold-range | c454f82 | 5588 / 9355 / 5680 | 21.5 / 12.7 / 21.5 | 52.8 / 32.9 / 48.4 | 65.4 / 41.0 / 60.9 | 6 / 3 / 6 | 1225.8 / 703.0 / 1052.3 |
| cold-range | SeaweedFS | 2237 / 1013 / 5051 | 1.4 / 81.2 / 18.2 | 468.2 / 525.3 / 128.9 | 777.2 / 665.1 / 247.4 | 132 / 222 / 142 | 797.1 / 1319.9 / 1179.9 |
| upload-photo | 0.1.0 | 468 / 399 / 389 | 97.3 / 110.7 / 117.7 | 198.0 / 251.8 / 245.4 | 224.9 / 327.7 / 277.8 | 55 / 109 / 83 | 14967.9 / 14456.5 / 13030.8 |
| upload-photo | c454f82 | 525 / 464 / 299 | 89.2 / 95.7 / 159.4 | 175.2 / 198.5 / 249.6 | 197.4 / 225.2 / 319.7 | 51 / 68 / 76 | 10342.6 / 9842.1 / 13110.4 |
| upload-photo | SeaweedFS | 422 / 605 / 440 | 88.1 / 66.9 / 74.4 | 404.0 / 248.4 / 423.9 | 570.4 / 373.2 / 461.8 | 25 / 25 / 186 | 58901.2 / 36534.4 / 27146.1 |
| assign | c454f82 | 248123 / 272696 / 150375 | 3.8 / 3.6 / 5.9 | 10.2 / 8.6 / 19.6 | 16.5 / 13.1 / 27.0 | 2 / 1 / 3 | 38.9 / 36.1 / 49.7 |
| lookup | c454f82 | 236687 / 255840 / 121325 | 4.0 / 3.7 / 7.7 | 10.9 / 9.9 / 22.3 | 15.2 / 14.0 / 63.4 | 2 / 2 / 8 | 45.0 / 42.2 / 64.5 |
| upload-64k | c454f82 | 12226 / 11262 / 8245 | 42.3 / 45.1 / 63.2 | 59.0 / 64.5 / 84.9 | 69.8 / 71.9 / 117.4 | 28 / 42 / 45 | 699.3 / 654.7 / 780.7 |
| failover | c454f82 | 4000 / 4000 / 4000 | 5.4 / 5.3 / 6.5 | 8.5 / 8.3 / 10.6 | 11.1 / 10.3 / 16.2 | 2 / 3 / 9 | |
| peak-http | c454f82 | 40012 / 40004 / 40009 | 29.5 / 23.3 / 31.1 | 382.0 / 207.9 / 561.2 | 478.2 / 247.3 / 624.6 | 22 / 12 / 36 | 383.1 / 401.3 / 382.7 |
| peak-http-600 | c454f82 | 39902 / 40079 / 40112 | 30.4 / 6922.2 / 40.2 | 436.0 / 8790.0 / 615.9 | 519.7 / 8912.9 / 725.5 | 37 / 57 / 66 | 430.4 / 323.4 / 425.4 |
| tiny-volumes | c454f82 | 20066 / 19965 / 20037 | 23.1 / 29.6 / 21.2 | 68.5 / 135.3 / 62.5 | 88.6 / 176.1 / 85.3 | 18 / 19 / 28 | 859.4 / 829.4 / 857.6 |
| peak-http, 8 threads | c454f82 | 40029 / 39998 / 40042 | 1679.4 / 1947.6 / 763.4 | 2842.6 / 2869.2 / 1685.5 | 2920.4 / 2938.9 / 1781.8 | 6 / 5 / 8 | 377.3 / 373.7 / 377.9 |

The p99 of `peak-http` was 207 / 45 / 50 ms in its first 5 s, and 434 / 220 / 594 in the next. The device had a second of 590 / 690 / 494 MB/s in those runs, so the disk's slow phase may have begun. In the second run
of `peak-http-600` it wrote 370 MB/s, below the load's 550. The windows of `peak-faults`:

| | `c454f82` | 0.1.0 |
|---|---|---|
| p99.9 in 3 s with no fault | 25.0 / 27.1 / 56.3 | 64.8 / 37.4 / 25.6 |
| ... from a pause of 2 s | 712.7 / 21.0 / 189.4 | 50.2 / 35.3 / 20.2 |
| ... from a kill | 766.0 / 34.6 / 52.0 | 708.6 / 25.7 / 33.8 |
| ... from the restart | 34.0 / 28.7 / 34.8 | 42.5 / 32.6 / 39.7 |
| ... from a partition | 27.6 / 29.6 / 19.8 | 978.9 / 37.1 / 30.2 |
| ... from the heal | 41.5 / 503.8 / 448.5 | 663.6 / 33.5 / 950.3 |
| The device's slowest second, MB/s | 358 / 552 / 566 | 420 / 694 / 420 |

## The spikes of `peak-faults`

All three runs of that series had spikes, one of 713 ms at the pause, and the client's limiter had just been changed. To separate the faults from the disk, we repeated the scenario with
`--extra='--sizes 512B-4KiB'`, which leaves the device at 500 MB/s. The product was that of `c454f82`, alternating with 0.1.0, and the vCPUs waited for under 1% of their CPU time. No request failed.

| p99.9, ms | `c454f82` | 0.1.0 |
|---|---|---|
| The run | 21.7 / 20.0 / 24.7 / 20.7 | 54.4 / 20.7 / 19.0 / 20.8 |
| No fault | 15.8 / 15.5 / 17.0 / 16.1 | 67.6 / 13.3 / 13.2 / 11.9 |
| Pause | 21.1 / 24.7 / 21.2 / 19.5 | 15.6 / 19.5 / 20.2 / 19.1 |
| Kill | 17.9 / 16.4 / 21.0 / 16.9 | 19.8 / 16.3 / 14.0 / 15.6 |
| Restart | 24.2 / 19.3 / 24.2 / 20.4 | 20.2 / 23.6 / 17.8 / 20.9 |
| Partition | 22.5 / 20.6 / 22.1 / 24.1 | 40.7 / 18.2 / 23.0 / 15.0 |
| Heal | 22.3 / 21.0 / 33.3 / 20.0 | 21.5 / 22.1 / 16.9 / 22.9 |

So the faults alone cause no spike. The sizes and the host both changed, so this does not say which of those two did. Without a fault the tail is about 3 ms longer than in 0.1.0, with 7% less CPU.
