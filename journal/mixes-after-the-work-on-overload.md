# What the work on overload cost other mixes

Written by a model. The rule is that no change made for speed slows another mix by over 5%.

dfe8f7e1 and 15e5dd1f alternated five times, on a machine that ran nothing else. Each load had three frozen nodes of two cores, 64 MiB, and 5 s; two loads ran side by side. No request failed, and no run had a violation.

In the first two pairs the host kept the cores waiting for 84 to 184 core-seconds a run, most in the new build's runs, and for under 17 in the other three. Each cell lists all five runs, and then the median of the last three.

| Load, thousands a second | dfe8f7e1 | 15e5dd1f |
|---|---|---|
| `default`, 8,000 callers on 16 clients | 152, 179, 196, 198, 255: 198 | 179, 147, 190, 251, 206: 206 |
| 16,000 callers on one client | 203, 155, 207, 246, 225: 225 | 136, 180, 212, 199, 262: 212 |
| 16 blocking callers | 2.5, 3.3, 6.1, 3.8, 6.1: 6.1 | 1.9, 1.6, 5.8, 5.3, 6.1: 5.8 |
| `checkout` | 7.1, 7.3, 8.0, 8.0, 9.3: 8.0 | 6.3, 5.8, 7.6, 10.2, 8.7: 8.7 |
| `reads-only` | 367, 441, 528, 461, 558: 528 | 278, 234, 540, 495, 611: 540 |
| `seat-maps` | 41, 48, 57, 64, 55: 57 | 29, 29, 61, 48, 65: 61 |
| `large-values` | 82, 108, 128, 136, 111: 128 | 56, 60, 131, 100, 138: 131 |
| 30,000/s from 1,000 clients: p50, ms | 9.0, 25.5, 8.7, 6.2, 7.1: 7.1 | 29.3, 10.6, 7.6, 8.0, 6.1: 7.6 |

Quiet runs of one build differ by up to a third, so this can neither show nor exclude 5%. One client with 16,000 callers is the likely loss: it is 6% slower here, and was 9% slower in nine runs for LOAD-41, whose fix bounds a flow's share of the connection.

## The surge on one machine

`BACKGROUND_MIB=8 DURATION=35 bench/fleet/surge.sh`, alternating, on a machine that ran nothing else. Its host became very busy, so only the first run of dfe8f7e1 and the second of 6b4d7ff9 are comparable. No run had a violation.

| Build | The cores' wait for the host, s | The sale's failed or unknown | Worst second: sale; others, ms |
|---|---|---|---|
| dfe8f7e1 | 1; 252; 620 | 0; 248,506; 920,654 | 496; 103, then 8,061; 2,089, then 9,044; 3,441 |
| 6b4d7ff9 | 19; 4; 1,220 | 0; 0; 801,445 | 3,195; 471, then 516; 221, then 13,697; 5,276 |

So each build met the limits in one run of three, and this shows no gain.
