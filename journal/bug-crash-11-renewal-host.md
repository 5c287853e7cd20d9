# CRASH-11: a certificate for another host was adopted

Found by the model tester `guards`.

## How it showed

After such a renewal no client could connect, and the node logged no error (`guards/renewal-adopts-wrong-host.sh`).

## Cause

A reload verified the certificate only as a client certificate.

## Fix

A reload keeps the previous certificate, and logs an error, if that one can serve the advertised host and the new one cannot. A node whose certificate never named that host starts and renews as before.

## Tests

`TestReloadRefusesCertificateOfAnotherHost` fails on 729ebc2, without its call of `SetAdvertisedHost`.

## Cost

None.
