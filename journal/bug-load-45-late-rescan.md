# Expiries came late once pending holds exceeded the expiry index (LOAD-45)

Found by the model tester `leads`. Fixed by a model.

A full index forgets its latest keys, and the leader scans for them before they are due. The scan read every watched range, and began 2 s and twice the last scan's duration ahead.
The last scan may have read a much smaller range, or none. With 2.7 GiB watched, expiries came up to 3.5 s late.

- The index now keeps the lowest and the highest forgotten key, and the scan reads only between them (`TestRescanCoversExactlyTheForgottenKeys`).
- The expected duration is at least the store's size at 64 MB a second. The scan still waits until half of the index is free. Only the runs below test this.

One node of 512 MiB, 2.7 GiB watched, and 8,000 holds a second, on a shared machine. Each figure is one run.

| Holds | Latest expiry on v0.5.0 | Now |
|---|---|---|
| Under one event | 3.5 s (the tester's run) | 214 ms |
| Spread over the whole range | 2,145 ms | 216 ms |

Beginning whenever half of the index is free was not chosen: one large bucket that is forgotten again and again would keep a scan running for hours before it is due.

An expiry can still be late if the scan takes longer than half of the index takes to expire. With a limit of 16 GiB and keys of 30 bytes, that is about a minute at 60,000 holds a second, by calculation.
