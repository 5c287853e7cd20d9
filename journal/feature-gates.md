# Feature gates

## Problem

Code compared the cluster version with numbers in about 35 places. The format of a log entry and that of the node's identity *were* the cluster version, so raising it to 3 would have changed both. Several large features had to reach the main branch unfinished, without a user being able to start them.

## Options

| Option | Result |
|---|---|
| A set of enabled features in the system shard | Not built. It needs a second upgrade protocol beside the version's two durable steps |
| A build tag for unfinished features | Not built. The gates are in the lowest package, so the tests would compile everything twice |
| A gate is the lowest version that allows it, and a closed one names a version that no release runs | Chosen. The simulation already sets a node's highest version, and a test binary needs only one linker flag |

A disk that such a test has marked is refused by the normal binary, as that of any newer release is.

7502f6a refuses a disk only by the identity's `format_version`. So that still rises to 3 with the mark, and stays there; later marks are in `disk_version`.

## Found on the way

A node's knowledge of the version lags. A leader that still believed in version 1 would have written an expiry, which only format 2 can hold, into an entry of format 1. Replicated state that exists only from some version on, such as a watch's lease, therefore counts as proof of that version.

## Remaining

Delete the gates of version 2 once no cluster of version 1 can be met while it is running.
