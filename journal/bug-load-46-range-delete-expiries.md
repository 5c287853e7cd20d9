# A small range delete was refused while other watched keys expired (LOAD-46)

Found by the model tester `watch`. Fixed by a model.

A range delete must log the due expiries of its range first, and took them from the leader's index. While that was scanning or full, which are states of the whole lease,
a delete of one record was refused after 9.5 s.

Its fetch now scans up to 256 KiB of its own watched range when the index cannot answer. The overlay covers later writes, as before.
Test: `TestRangeDeleteScansSmallRangeThatIndexCannotAnswer`.

A larger range still waits for the index. It cannot both report every expiry and take a time that is independent of its size.
