# DASH-6 to DASH-10: faults of the dashboard and the report

Found by model testers in Chromium.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| DASH-6 | No reason why a waiting guest gets no video | The explanation lacked the access. | It has `is_waiting` and `can_subscribe`. |
| DASH-7 | Enter after part of an ID, or after a recording's ID, said "was not created". | The text was taken for a call's ID. | It opens the recording or the only match, or says that several match. |
| DASH-8 | An empty call's recording was "recording" in one table, and absent from the other. | Neither table had a text for that. | "waiting for a meeting" and "no meeting" |
| DASH-9 | The report had no targets for regional faults, and hid promises. | Targets were only lists of hosts. Tables had the dashboard's height. | Regions, cells and the directory are named, and tables are whole. |
| DASH-10 | Clipped IDs, a vanishing error, a lost focus, "1 participants", and timeouts' values | Each poll replaced the error and a changed button. | Long cells wrap, the error has its own element, and a node's button stays. |

**Tests.** `dashboard_states.test.js`, `report_page.test.js`, `PlotDataTest.NamesTheRegionOrCellOfAFault`

**Cost.** Two more fields for each subscriber in an explanation.
