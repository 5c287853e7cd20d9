# CRASH-8: a load was charged only once decoded

Found by the model tester `guards`.

## How it showed

Four loads of 1,000,000 records took a 512 MiB node to 708 MiB (`guards/large-loads-memory.sh`).

## Cause

A record of 8 encoded bytes takes over 100 decoded. One such load is over twice the smallest pool `requests`.

## Fix

A request of 16 KiB or more is authorized and measured before it is decoded. From 2 MiB of decoded size it must reserve that memory, or is refused. A load is limited to 250,000 records, which fit the smallest pool, so the loads of the script are now invalid. Twelve concurrent loads of 250,000 peak at 261 MiB: one applies, and the others are refused as overloaded.

## Tests

`TestLoadNeedsRoomBeforeItIsDecoded` fails on 729ebc2.

## Cost

A gRPC program that sends more records in one load must divide it. The Go client's loads of 1 MiB always have fewer.
