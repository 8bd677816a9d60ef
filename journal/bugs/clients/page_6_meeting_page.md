# PAGE-6, PAGE-7, PAGE-9 to 12: faults of the meeting page

Found by model testers in Chromium.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| PAGE-6 | An arrow key removed a guest, and each mute closed an open menu. | A closed `select` reports each key as a change. The list was rebuilt for a note. | Those keys open the menu. Notes change in place. |
| PAGE-7 | A removed guest was told to ask a host, who could not readmit. | No control | The page lists whom it has removed. It still has no mute and no end, and the manual says so. |
| PAGE-9 | The breakouts listed identities. | Moves have no names. | The page remembers the names that it has seen. Those who have left stay listed, since their reload returns there. |
| PAGE-10 | A spotlight without video was invisible, could not be ended, and outlasted a removal. | Clients knew only the pins with video. | Moderators get `pinned_identities`. The page unpins whom it removes. |
| PAGE-11 | Missing or wrong explanations | | The texts depend on the state, and the limit is validated. |
| PAGE-12 | Covered controls on a phone, a chat that scrolled its reader, empty menus, a second "You" | | Sticky controls, and three small changes |

Tests: four cases of `tests/browser/breakouts.test.js`. The chat's scroll position, the limit's validation and the device menus have none. Cost: one field in the `moderation` message.
