# UPGRADE-1 and UPGRADE-2: two losses beside nodes of 0.2.0

Both were known from the changelog, and both are open. `MixedReleaseTest` has an expected failure for each. It applies the writes of 0.2.0, and does not run that program.

**UPGRADE-1.** A drain during a storage fault loses the writer's buffer; [LOSS-11](loss_11_fenced_buffer.md) has the runs on real nodes.
An upgrade drains nodes of 0.2.0. Such a writer sends no frames once it is behind, answers no request for its buffer, and discards it after 7 s, so no change to its successor can save it.
A successor of 0.2.0 fences its predecessor after 1 s, and then appends its own segments to the timeline.

**UPGRADE-2.** An uploader of 0.2.0 writes the MP4 file without the tracks of late audio. They remain in the file's `free` boxes, so playback and export through an upgraded node have them.

No fix was built. An upgraded node could upload again, but 0.2.0 erases any new field of the upload when it rewrites the record, the record does not say whether there is late audio,
and a recording without replicas has no holder to do it. A second upload also deletes the location that the webhook has announced.
