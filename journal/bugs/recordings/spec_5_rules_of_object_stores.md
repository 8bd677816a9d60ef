# SPEC-5, FIELD-13 and SPEC-11 to 14: uploads broke the rules of some S3 stores

Found by model testers, who read the stores' documents. SPEC-5 and FIELD-13 were shown with a proxy for the rule of Cloudflare R2.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| SPEC-5, FIELD-13 | No recording of over 16 MiB was uploaded to a store that needs equal parts. | A part ended with a segment, and grew after 1,000 parts. | The recording's duration selects one size, from 8 to 48 MiB. |
| SPEC-11 | A bucket with Object Lock refuses data without `Content-MD5`. | No such header | Each PUT has it. |
| SPEC-12 | A completion of over 30 s failed. | It had the stall timeout of a transfer. | It has 15 minutes, and TCP keepalive ends a dead connection. |
| SPEC-13 | A node whose clock is 15 minutes off was refused. | libcurl signs with the local clock. | A refusal's `Date` gives the store's clock, and the node signs the requests itself. |
| SPEC-14 | Temporary credentials cannot be used. | They were never supported. | None: it would be a feature. The manual now says so, and how to rotate keys. |

**Failed attempt.** libcurl 7.88 signs for a given `X-Amz-Date`, but then sends that header twice.

**Tests.** `UploadPartsTest`, against a simulated store that now enforces the part sizes; `S3StrictStoreTest`; `S3SignatureTest`, whose value is libcurl's.
The proxy of `tests/storage/` now demands the checksum and has a clock that is 10 minutes off, and SeaweedFS behind it verifies both. No real Amazon S3 or R2 was used.

**Cost.** An MD5 of each part, on a thread of the lowest priority. A recording of over 11 hours has larger parts, so its upload needs up to about 100 MiB of memory instead of 18.
