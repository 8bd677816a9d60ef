# SIM-6: a room's composite resumes late under packet loss (open)

Found by random fault seed 750000896 on 7f4e7126. Just after a short outage of etcd, the links of two nodes lost 10% of their packets for 3.5 s. A room's composite resumed after 3,247 ms.

**Not traced, and no fix was built.**

**Expected failure.** `tests/faults/known_issues/late_resume_under_packet_loss.toml`.
