# ADMIN-11, DASH-1, DASH-3 and DASH-5: alerts and the dashboard missed faults, or showed old states

Found by model testers.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| ADMIN-11 | No alert fired for one cell without etcd, monitors or a catalog. | The rules took the mean over all nodes, and no metric named a cell. | `ronde_node_info` has the cell, and the rules group by it. A cell without any node has an alert too. |
| DASH-3 | All was green without the directory. | Nothing asked it. | Each scrape reads from it, so its existing counters show a failure. The dashboard and `cluster status` read `GET /v1/cells`. |
| DASH-5 | One cell's fault was shown as everybody's, and a dead cell as `active`. | `GET /v1/cluster` merged the cells' flags. | It also lists them by cell. `cell list` says which cells answer. |
| DASH-1 | Without etcd, a drained node was `failed`, and a killed one `drained`. | The exits were those of the last request, however old. | They count only while the membership is as it was at that read. Otherwise the state is `unknown`. |

**Tests.** `tests/alerts/alerts_test.yml` for promtool, `CellHealthTest`, `ClusterStatusTest.ShowsNoOutdatedExitWhileTheStoreIsDown`, and `dashboard_states.test.js`.

**Cost.** One read from the directory for each scrape of a node. `cell list` waits up to 3 s for a dead cell.
