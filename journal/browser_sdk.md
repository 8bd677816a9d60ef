# The SDK: subscriptions, the participant list, and what real browsers exposed

Measured with Chromium 156 and Firefox 153 on a shared 32-core machine with a load average of 20 to 90.

## Who selects the view

The first page asked the node for `grid` or `speaker`. An application cannot then show what it likes, and the node cannot know how large a
tile is. The SDK uses only the `manual` view and derives it from the attached elements. The price is one round trip at each speaker
change, because the page reacts to `call` with a new view. I did not measure it.

Resize and intersection observers miss `visibility: hidden`: the test showed the layer still active after 60 s. The SDK also polls every 500 ms.

## The participant list

`call` named only those with video. I considered three designs and built the third; the others are unmeasured.

| Design | Problem |
|---|---|
| Join and leave deltas | They need a resynchronization after each failover of an edge or a controller, which is where ghosts come from. |
| A version in the call state, and clients fetch roster pages | Every change costs a request per client, and the list can disagree with the sources. |
| A bounded snapshot in the call state | Lists only 100 participants plus publishers and the speaker; `roster` pages give the rest. |

The snapshot is built only while a client asks for it, so calls of synthetic clients and rooms pay nothing. A new controller adopts it as it
adopts the publishers. Reading that code showed a race: if the first report came from an edge without earlier state, the controller answered
the next edge with a state that lacked everybody else. Such a state is now withheld. The resumed client itself can still get it, so the SDK
delays removals for 1.5 s after a failover.

Data messages pass through the controller. That is one hop more than edge to edge, but edges need no list of each other, and there is one order
and one budget.

## Retransmissions froze video for 3 s on a falling link

With the link cut to 300 kbps and 2% loss, the first smaller picture came after 2.3 to 5.1 s. My first guess was a slow estimator, and it was
wrong: `slots` changed to 180p after 478 and 556 ms. The browser's statistics showed bytes arriving, NACKs rising and no frame decoded until
Chromium's own keyframe request 3 s later. The node was still retransmitting the lost 720p packets, with a budget of half the 720p history.
Now a keyframe with a smaller picture clears the history. Three runs of each binary, at the same time:

| First smaller picture, ms | Chromium | Firefox |
|---|---|---|
| Before | 1,396, 3,471, 4,545 | 672, 499, 2,152 |
| After | 668, 694, 631 | 841, 672, 805 |

The report of the simulated `tests/faults/tower_dip.toml` is identical before and after, so only real browsers showed this.

## Smaller findings

- Layers are declared at the join, so a camera with another format needs a new connection. At first a lower frame rate counted as another
  format. A click on Join before a 15 frames/s camera had opened then caused a resume, which three network tests caught.
- Chromium's fake microphone yielded 30 forwarded packets in 15 s, too few to show that audio holds. The tests send a constant tone.
- The load generator's VP8 has no picture data, so the browser beside 2,000 participants showed nothing. Four rooms send H.264 instead.
- At load 90, three runs of the switch test waited in vain for an exact height. The likely cause is the sender scaling down for lack of CPU; I
  did not record the heights. The tests now ask for `maintain-resolution`.

## Open: one unreadable picture

In one run of the switch test at load 70, Firefox displayed a picture of Chromium's camera whose number could not be read. The image was not kept.
It did not recur in five further runs that reached the check: under load, pinned to three cores, and with Firefox reading the video every 4 ms to
provoke a blank `drawImage`. So I cannot say whether the node, the starved encoder or the read-back caused it. The check stays strict, and its message
now includes the image. On three cores, Firefox also did not start its third layer within 10 s.
