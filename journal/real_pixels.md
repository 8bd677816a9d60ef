# The mix with real pixels

## Problem

Participants per core had been measured only with the synthetic burn. What users pay for, decoding, drawing and encoding, had only been calculated.

## Footage for the load generator

| Option | Result |
|---|---|
| Encode in each sender | Over 500 cameras would cost several times the cluster. |
| Loop a short clip without a keyframe | The decoder's reference would drift at each loop. |
| **Encode 20 s of each clip and format before the run, and restart it at each keyframe request** | Built. A sender that gets no request sends one keyframe in 20 s. |

The senders' encoders stay libvpx and OpenH264 when the node's change, so a comparison decodes the same bytes.

The first run failed the gate with 98.6% served. A new slide took up to 588 kB, 29 mean frames, and stalled its sender's camera behind it. The workloads' clients send at most
six, so a screen now changes by a twelfth per frame, and its largest frame is 4.

## What each change gains

Cores for one 720p30 composite, from the runs of [the encoder's entry](h264_encoder.md), which also has the quality.

| Change | 4 tiles | Speaker + 5 |
|---|---|---|
| Before | .376 | .477 |
| The own encoder | -.114 | -.116 |
| libavcodec for a room's 720p H.264 | -.037 | -.039 |
| libavcodec for VP8 | -.008 | -.013 |
| No copy of decoded images | -.011 | -.014 |
| Not decoding a room's own camera, if it is the only consumer | -.061 more | -.062 more |

The scaler was timed apart, as the best of 100 calls, with the luma PSNR against a Lanczos filter:

| Scaling | Before | After |
|---|---|---|
| 720p to 576p | 887 µs, 47.4 dB | 82 µs, 47.4 dB |
| 1080p to 576p | 853 µs, 35.2 dB | 127 µs, 35.2 dB |
| 180p to 240p | 63 µs, 34.1 dB | 15 µs, 34.5 dB |
| 720p to 240p | 313 µs, 37.8 dB | 46 µs, 42.7 dB |
| 720p to 144p, by averaging 4 x 4 first | 109 µs, 41.5 dB | 21 µs, 38.4 dB: rejected |

Not built: forwarding a one-tile layout, which needs H.264 senders and was estimated at 3% of the encoding. What remains is mostly decoding, in libavcodec's assembly.

## Results

`peak_mix_software.toml` at a fifth of its load with real footage, one run each on an 8-core VM. The baseline is c848cc2, which has de98b73's pipeline, and failed the gate for its screen footage.

| Pipeline | Participants per core | Cores | Of them encoding |
|---|---|---|---|
| Baseline | 59.4 | 5.0 | 3.29 |
| Now | 95.3 | 3.12 | 1.37 |
