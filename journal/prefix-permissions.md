# Permissions by prefix

**Problem.** Roles covered the whole key space, so a reporting certificate read account emails.

**Where the prefixes go.** Release 7502f6a ignores unknown subject alternative names, so a URI, like the cluster's ID, would be an unrestricted certificate on a node that is not upgraded yet. A critical extension fails safely, but is hard to issue with another CA's tools. Further organizational units were chosen: 7502f6a gives a certificate with two units no role. `TestPreviousReleaseRefusesCertificateWithPrefix` runs that release.

**Where they are checked.** In the server of the receiving node, after decoding and before routing. Forwards, transactions' steps and backups need the roles `node` or `admin`, which cannot have prefixes. A connection without prefixes pays one comparison for each batch. The rule is a column of the table of request kinds, and a kind without one is denied.

**Refuse, not filter.** A scan that skipped forbidden keys would make a partial export look complete, and a range delete would report success for keys that remain.

**Less obvious paths.**

| Path | Why it matters | Rule |
|---|---|---|
| A condition | its conflict returns the record | checked like a mutation |
| A scan's cursor | the leader compares a digest of the keys from the cursor's start, which would confirm guesses about the rest of a partition | its start is checked |
| A load session, idempotency results, a restore step | they return or change state of a whole shard | denied |
| `import` | it wrote probes to every shard and to `\x00expiry-probe/`, and marks at shard boundaries | the command reads its own certificate and stays inside it |

**Not hidden.** Routes. Clients page through them and expect no gaps, so a boundary, which can be a partition of another prefix, is visible to every role.
