# A partly copied key file, and a refused retirement

A model tester suspected both from the code. The tests reproduce them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A process that read the key file during its copy dropped the scoped keys and tenants that had not arrived. | A prefix of the file is valid TOML. | The commands write a first and a last comment. A file with only the first is invalid. | `KeyFileTest.RefusesEachPartialCopy` |
| Usage did not name a lost cell that had returned after `retire-lost`. | A refused `retire` had already marked the cell's copy of its usage as complete. | `retire-lost` removes that mark. | `CellUsageTest.NamesALostCellWhoseRetirementWasOnceRefused` |

**Rejected.** Waiting for two equal reads: a stalled copy passes that. A checksum field: 0.3.0 refuses unknown fields, and people edit the file.

**Limit.** A file has the comments only once a command of this release has written it.
