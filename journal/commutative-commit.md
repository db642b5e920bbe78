# Commutative commit against in-order Mencius

## Problem

Every upload commits its file in the log. Plain Mencius acknowledges a command when all lower slots are decided, so each
upload would wait for the four other lanes, and for the revocation of a silent one. A commit only sets a bit, so it can be
acknowledged as soon as its own slot is chosen. The price is the window rule, and finality one window after a seal.

Both are built. `SMALTI_ORDERED_COMMITS=true` on the metadata nodes selects in-order commits, and changes nothing else.

## The log alone

From [log-speed.md](log-speed.md), on a quiet machine:

| | Commutative | In order |
|---|---|---|
| One client, p50 of three runs | 1.08, 1.09, 1.02 ms | 1.87, 1.89, 1.77 ms |
| CPU of all five nodes for that command | 4.4 to 4.8 ms | 9.2 to 9.8 ms |
| 2,048 outstanding, one run | 409,000/s, p99 17 ms | 342,000/s, p99 22 ms |
| Longest delay through a crash and return of one / two nodes, one run | 20 / 36 ms | 46 / 51 ms |

In-order commit is slower in every row, so commutative commit is the default. The difference under a crash is only tens of
milliseconds, because revocation is fast. But it is a stall of every upload, and it grows with the revocation timeout. With
that timeout set to 10 s, a test shows that commutative commands and their reads continue while an ordered one times out.

## Uploads under faults

To compare the two with `smalti bench` through a pause, a kill and a partition, run this with and without the variable:

```sh
SMALTI_ORDERED_COMMITS=true make compare ARGS="--extra='--rate 41000' '^peak-faults'"
```

Three alternating runs of 12 s at `fc6e4e6`, on an idle machine: 20,000 uploads/s and as many reads, 48 volume servers. No
request failed. Upload latency in ms:

| | Commutative | In slot order |
|---|---|---|
| p50 | 6.4, 6.4, 8.1 | 7.9, 7.9, 10.1 |
| p99 | 12.3, 11.9, 16.4 | 17.9, 19.3, 34.8 |
| p99.9 in the 3 s from a pause | 25.9, 16.8, 24.2 | 43.5, 46.8, 54.8 |
| p99.9 in the 3 s from a kill | 22.7, 13.2, 20.2 | 43.3, 42.5, 44.8 |
| Longest gap | 6, 6, 8 | 41, 43, 49 |

Commutative commit stays the default. In slot order, every upload waits for the revocation.
