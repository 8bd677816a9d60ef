# ADMIN-18: the directory's rebuild and a restored cell waited for each other

Found by a model tester, after the directory and one cell's etcd had both lost their data.

| Case | Cause | Fix |
|---|---|---|
| The backup has a call that has moved | The rebuild refused a call with two heads, and the cell discards a backup's head only through an open directory. | A backup's head or copy counts only if no other cell has the call. Of two backups, the higher sequence number counts. |
| There is no backup | The cell's nodes need a table, which came only from an open directory, and the rebuild needs those nodes. | The rebuild first writes a table into the closed directory. A monitor whose cell has none copies it unchecked. |

**Tests.** `DirectoryLossTest.RebuildsWithACellWhoseBackupHasACallThatHasMoved` and `RebuildsWithACellWhoseEtcdIsEmpty`.

**Cost.** With an empty cell, the first rebuild can fail while its nodes start.
