# READ-2: a sender of a few kbit/s took 1 GiB of the encoder's node

Found by a model tester, with H.264 of 8192 x 4352 and 16 reference pictures.

**Cause.** Neither the sum of a decoder's pictures nor its pixel rate had a limit.

**Fix.** `PictureBudget` in each decoder, and pacing in `SharedDecoder`; see [decoder_limits.md](../../decisions/decoder_limits.md).

**Tests.** `PictureBudgetTest` and `SharedDecoderTest`, just below and above each limit.

**Cost.** 8K at over 19 frames/s, or with over five reference pictures, is no longer composed. It is reported as undecodable, and still forwarded.
