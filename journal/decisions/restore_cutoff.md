# One cutoff for all credentials and all cells

A restore of etcd loses removals and revocations. The cutoff that replaces them covered only join tokens, and only on the restored cell's own edges (ADMIN-4, ADMIN-5, ADMIN-14, OPEN-16).

## Who checks

| Option | Result |
|---|---|
| The join carries the token's issue time, and the home checks it | My first plan. It misses a call that the backup lacks: its claim is released after a minute, and its next home has no cutoff. A takeover loses the cutoff too. |
| The cutoff is in the cell table, and each edge checks it | It leaves the time until an edge has the table, which lasts as long as an outage of the directory. |
| Both, with the join carrying only the time of the cutoff that its edge applied | Chosen. The home needs no knowledge of the kinds of credential, and refuses an edge that is behind with `unavailable`. |

A cell that was taken over has lost nothing, so its restore could skip the revocation. I kept one rule, since the manual promises that a restore fails closed.

## Short PINs

ADMIN-14 looked like a gap in the detection of the directory's loss. But a restore of one cell alone also loses the removal that blocks a PIN. So each restore suspends the
directory's PINs, through the revision that a rebuild already sets. `rebuild-directory` still refuses an undamaged directory: closing it needlessly would stop new calls while any cell is down.

## Secrets without an issue time

| Option | Result |
|---|---|
| Derive SIP secrets from the key and the cutoff | `ronde sip pin` and `ronde sip credentials` work offline, and would print secrets that are never valid. |
| An issue time in the digest username, and the rule of tokens without `iat` for long PINs | Chosen. The time follows the `n`, where release 0.3.0 ignores it, so new credentials work during an upgrade. The 16 digits of a long PIN have no room for it. |
| Accept an old scoped key's tokens without `iat` once `token_key` is rotated, as the manual of 0.3.0 said | Rejected. Such a token cannot be told from the one that a removed participant holds. A new scoped key works. |

## Cost

- A restore of one cell revokes the earlier tokens, PINs and SIP credentials in all cells. Running meetings elsewhere continue, and so do their resumes.
- Long PINs need a rotation of `token_key` after a restore.
- Appended fields: `TokenCutoff`, `CellRecord` and `NewSession`. A scoped key adds about 13 bytes to a cutoff.
- The record of a restore under 0.3.0 keeps its meaning, since the SIP secrets that were issued after it have no issue time.
- Nodes and monitors of 0.3.0 drop the table's new fields, so the upgrade must be complete before a restore.
